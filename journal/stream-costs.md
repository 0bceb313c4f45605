# The costs of a stream on the pull engine

## The packets of an idle stream

The goal is 15 sent packets/s for each receiver. `python3 -m bench.streams idle` counts them on the interfaces of 30 members, by relay. One run each.

| Variant | Mean | Median |
| --- | --- | --- |
| The push engine | 50.1 | 52.9 |
| After 10 s without new bytes, reports and their requests go every 400 ms instead of 100, and queries every 3 s instead of 1.5 | 21.1 | 20.2 |
| Also no offers to a child that sends queries, measured after 15 s | 20.0 | 18.5 |
| The same after 60 s | **12.6** | **10.8** |

- Heads offered the announcement every 800 ms to each child without a binding, and only the report tree still has bindings.
- The third row has up to 8 TCP segments/s that the second lacks, and that end by themselves. They are probably cancellations while the receive window shrinks.
- 800 ms, as for a lost sender, would leave no margin: a parent drops a report after 1 s.
- The sender's own children keep 100 ms, because it takes 500 ms without a report for its own outage. They send up to 46 packets/s.
- The cost: each level of the tree passes the sender's statements on four times as slowly, which delays `wait --through latest` on an idle stream.

## CPU time per byte

In the [lab](lab-125.md), a stream cost a receiver 2.8 to 3.5 s/GB against 1.7 for a push, so two cores could not carry five copies at 450 Mbit/s. The goals were
1.0 s/GB for a receiver, and 2.0 with its `tail`. Both are missed.

Five receivers and the fan-out daemon shared two vCPUs of an AMD EPYC and ext4 on virtio, with an MTU of 59,900 and 0.1% loss. One had a `tail`, and four `--stream-retention`.
`python3 -m bench.dense_host stream --stream-rate 450mbit --reader-count 1` has that shape. The figures are from a variant of it that reads each thread's time after a warm-up.
The machine's load average was about 100, which moved one binary's cost by 15%, so only adjacent runs compare.

Three alternating runs, in CPU s/GB:

| | Mbit/s | Before | Storage changes | And shared turns |
| --- | --- | --- | --- | --- |
| A receiver without a reader | 450 | 2.46, 2.69, 2.81 | 1.73, 1.74, 1.91 | **1.59, 1.63, 1.90** |
| | 200 | 4.20, 3.88, 3.84 | 3.01, 3.00, 2.96 | **2.37, 2.38, 2.54** |
| Its write and sync threads | 450 | 0.97, 1.06, 1.15 | 0.30, 0.32, 0.42 | 0.34, 0.34, 0.43 |
| Its event loop | 450 | 1.01, 1.11, 1.13 | 0.99, 0.98, 0.98 | 0.81, 0.83, 0.88 |
| A receiver with a reader | 450 | 2.45, 2.66, 2.85 | 2.48, 2.54, 2.55 | 2.60, 2.67, 2.86 |
| `tail` | 450 | 1.25, 1.41, 1.45 | 1.30, 1.30, 1.31 | 1.30, 1.33, 1.34 |
| The reader's median latency, ms | 450 | 35, 33, 36 | 35, 28, 54 | 31, 30, 67 |

The last two columns also have the other changes of that hour to the event loop and the daemon.

| Change | Why | Its own gain |
| --- | --- | --- |
| Without a reader, frames collect for 60 ms or 3 MiB and take one direct write, as a dataset's do | ext4 spent 1.0 s/GB on pages, buffer heads and eviction for a cache that nobody read | 0.73 to 0.80 s/GB at 450 Mbit/s, together with the next row |
| Trimming takes the checksum from the next segment's first header | It read every header of the evicted segment, on the write thread | 0.08 in the profile, and the 0.03 copies that were read from disk |
| A stream without a reader uses the event loop's turns of 16 ms, unless the member relays it | 170 wake-ups a second became 70 | 0.10 to 0.18 at 450 Mbit/s, and 0.28 to 0.64 at 200 |
| Frames beyond a gap form whole segments, which a rename appends | They were written, read, verified and written again | The write thread, over 9 s with a pause of 2 s: 0.51, 0.43, 0.60 against 0.42, 0.50, 0.62. **No gain shows**, because the members had almost no back-fill in those six runs. One earlier run with back-fill cost 0.69, against 0.29 while keeping up |
| Without a reader, neighbours are served by direct reads | Buffered reads cost about 1 s/GB, and their pages stayed cached | **None shows**: the read thread still takes 1.0 s for each GB that it reads, on a saturated host |
| The sender collects input in its frames' buffers, and a full frame starts no second, small one | Two copies, and page faults that took 38% of the event loop | 3.84, 3.94, 4.07 against 3.10, 3.83, 3.48 s/GB at about 2 Gbit/s |

A reader announces itself with a record lock. The receiver could test the reader's `flock` only by taking it, and the reader would mistake that for a deletion.

A segment used to end a fixed size after its start. Its boundaries then depend on all earlier ones, so they are unknown beyond a gap. Appending runs at arbitrary
boundaries was rejected: frames that are written again after a power loss could then get other boundaries, and a resumed reader would leave a segment unmarked for ever.

At 500 Mbit/s for three minutes, with spools of 1 GB, the anonymous memory stayed at 74 to 94 MB for the sender, 55 to 105 MB for a receiver, and 3 MB for `tail`.
With 500 stored datasets, a stream took 1.21 and 1.27 times the CPU time. The profile attributes about 3% to them, mostly a directory listing; SHA-256 slowed as much as the rest.

### What failed

These are from throwaway programs with frames of 560 kB, in s/GB.

| Option | Result | Decision |
| --- | --- | --- |
| `tail` passes huge pages to `vmsplice`, and never reuses them, because a consumer may splice them onward | 0.35 to 0.38 against 0.48 to 0.55, and 0.2 less for the consumer. With small pages, 1.0 to 1.2 | Rejected: a small gain, and a large loss on hosts without huge pages |
| `tail` splices from the segment | Not built | The consumer would get later changes of those pages instead of the verified bytes |
| For a reader, one write of a joined frame instead of one for each piece | 0.94, 1.24, 0.96 against 1.29, 1.28, 1.21. In the receiver, within the noise | Kept, because it also wakes the reader once |
| `pwritev` instead of joining; with `fallocate` too | 0.83 to 0.90; 0.79 to 0.85 | Not built. `File` has no gathering write |
| Direct writes with a reader too | Not built | Each frame would wait for a disk write and a disk read, and the disk would carry every byte twice |

### What stands in the way

At 450 Mbit/s, a receiver without a reader takes 0.45 for SHA-256, 0.2 to decrypt, 0.13 to copy from the daemon's ring, 0.13 for signatures and 0.11 for the aligned copy.
That is 1.0 before any wake-up or system call. A reader adds 0.7 for the page cache, and `tail` takes 0.4 for its own SHA-256, 0.2 to read and 0.45 for the pipe.
Reaching 2.0 would need a ring of verified frames in shared memory, from which `tail` reads without a file and without hashing.

The highest rate was not measurable at this load: 1.8 to 2.6 Gbit/s against 1.6 to 1.9 before the sender's change, with no thread busy half of the time. The sender hashes, writes and syncs on one
thread at 1.2 s/GB or more, and `tail` takes 1.0, so by calculation neither reaches 10 Gbit/s.

## The latency of a busy stream

`python3 -m bench.streams latency`: eight members, 200 Mbit/s, 1% loss. The p99 in seconds after the first 3 s, in three alternating runs. The machine
had a load average of about 100, which dominates these figures, so they neither rank the engines nor test the goal of 0.08 s.

| Path | Pull engine | Push engine |
| --- | --- | --- |
| Multicast | 0.27, 0.21, 0.38 | 0.30, 0.22, 0.26 |
| Relay | 0.12, 0.31, 0.23 | 0.24, 0.26, 0.24 |

By multicast after the changes above, the p99 was 0.135, 0.161 and 0.110 s, alternating with 0.405, 0.267 and 0.131 s before them, at a load average of 90 to 220.
So the latency is no worse, and the goal is still not shown.
