# The cost of a group's packets

With ten receivers on each machine, the fan-out daemon cost 5.5 CPU s/GB and each receiver 2.2, where a minimal program needs 0.6 and 0.75.

The figures are CPU s/GB for a push of 300 MB at 700 Mbit/s with 0.1% loss. Ten receivers and one daemon with `--forest` shared 4 vCPUs of a
busy AMD EPYC virtual machine, and wrote to tmpfs. The daemon was the source's, and had no other daemon to forward to. Three alternating runs.

| Series 1, `--mtu 59900` | Daemon | Receiver | All |
| --- | --- | --- | --- |
| Release 0.4.0 | 3.11 to 4.12 | 1.94 to 2.20 | 22.6 to 26.1 |
| Before these changes, with the new storage path | 3.77 to 4.64 | 2.31 to 2.63 | 26.9 to 31.0 |
| Packets opened into the replica's memory | 3.90 to 4.75 | 2.06 to 2.25 | 24.5 to 27.2 |
| That, and a shared ring read by `pread` | 2.36 to 2.66 | 2.09 to 2.24 | 23.2 to 25.1 |
| The ring read through a mapping instead | 2.22 to 2.60 | 1.93 to 2.09 | 21.5 to 23.5 |

| Series 2 | Daemon | Receiver | All |
| --- | --- | --- | --- |
| Release 0.4.0 | 4.26 to 5.15 | 2.16 to 2.35 | 25.9 to 28.6 |
| The ring, one datagram for each batch and receiver | 2.42 to 3.26 | 2.07 to 2.51 | 23.1 to 28.4 |
| **One datagram for the batches of 4 ms** | 1.70 to 2.26 | 1.96 to 2.54 | 21.3 to 27.7 |
| `--mtu 1500`, before these changes | 4.10 to 5.29 | 2.65 to 3.13 | 30.6 to 36.6 |
| `--mtu 1500`, final | 1.93 to 2.41 | 2.46 to 2.81 | 26.6 to 30.5 |

## Decisions

- **Notices travel on the group's socket.** Descriptor rings with an eventfd would save a little more, but pausing, the backlog time
  and the event loop's wake-ups already work for a socket. I expected the ring alone to remove most of the daemon's cost. It removed 40%:
  ten short datagrams for each batch cost much of what ten long ones did. Hence the shared notices, which carry each batch's arrival time.
- **A receiver copies a batch before it opens it.** AES-GCM may read its input twice, so bytes that change meanwhile could pass
  authentication and yet decrypt to something else. The daemon overwrites the ring without waiting, and is not trusted with keys.
- **It copies with `pread`.** A mapping is 0.15 s/GB cheaper, but adds 64 MiB to the resident size of every receiver, which would hide
  the leaks that the stream scenarios look for. It now uses the mapping from its second pass on; see [cpu-per-byte.md](cpu-per-byte.md).
- **After an overrun, a receiver skips to the newest quarter of the ring.** At the ring's tail it would lose a part of every frame.
- **Each transfer has its own receive buffer of 1 MiB.** In a shared one, a slow stream's cached bytes would keep a fast push's memory alive.

## What remains

In `fanout_benchmark`, four daemons that forward to each other and serve ten receivers each take 2.0 s/GB each. With five receivers and only
40 MB at 160 Mbit/s they took 3.1 to 3.3, against 2.1 to 2.4 in an earlier, quieter series without the ring. There every batch faults in
new pages of the ring, and hardly any share a notice, so the ring may be a loss for a short, slow transfer.

The daemon's profile is flat: copies 25%, wake-ups 11%, page faults 5%, and then the cold code of one wake-up for each batch. The first pass
over the ring takes page faults, which inflates a run of 300 MB. A receiver spends about 19% on hashing, 8% on opening, 11% on `pread`, and
much of the rest on writing to tmpfs.

`tail` copies a byte twice: from the spool to verify it, and into the pipe. `splice` would save the second copy, 24% of its time,
but the pipe would then hold the file's pages, which a take-over or a repair can change after they were verified. With `vmsplice`, a
consumer that splices onward would see a reused buffer. Both were rejected without being built.

## Stored datasets

With 500 finished datasets, a stream of 200 Mbit/s cost a receiver and its `tail` 3.0 to 3.6 times the CPU time. Every poll visited each name and
each replica, every data packet searched them, the status file was rebuilt every 100 ms, and `tail` loaded every transfer record.

A list of changed names would be exact, but each completion of a disk job would have to know its name, and one omission would be a hang.
Instead, idle names and replicas are dormant, and a sweep visits them after any event, but sweeps are 1 ms apart for each name, up to a second.
A message wakes its name at once. The ratio is now 1.00 in one run of that case, and 1.15 in one run of `python3 -m bench.spool datasets`.
