# CPU time per byte, and threads for fast links

## Problem

Release 0.1.0 stopped at 4 to 6 Gbit/s, and a leaf took about 2 CPU seconds per GB. The goals were 10 Gbit/s and half the CPU
time. The guess was that work per packet and wake-ups made up that half. It was wrong.

Unless stated otherwise, figures are CPU seconds per GB from `perf record -F 1999` around `bench.compare cpu-per-byte`, on a
Zen 5 virtual machine with a load average of 25 to 60. Consecutive runs differed by 10%, which hides most changes. Where a
row says "together", the versions ran as receivers of the same push, two of each, and so met the same load.

## The floor of a leaf

| Work | Alone in a loop | In the profile before | After |
| --- | --- | --- | --- |
| SHA-256 of chunks | 0.44-0.50 cached, 0.50-0.58 from RAM | 0.51 | 0.48-0.54 |
| Ed25519, once per MiB | 0.14-0.22; libsodium 0.06 | 0.23 | 0.11 |
| AES-GCM | 0.19-0.21; 0.17 with 8,900 bytes | 0.20 | 0.20 |
| The kernel's copy from the socket | | 0.12 | 0.11 |
| The copy into the window | 0.10; past the caches 0.055 | 0.10 | 0.07-0.10, and 0.03 to join packets |
| The copy into the direct I/O buffer | 0.08-0.10 | 0.20 | 0.12-0.15 |
| All else; no function has more than 0.09 | | 0.9 | 0.8 |

Cryptography and the three copies add up to 1.1 on this machine, which is already half of the 2.3 that a leaf took.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Consecutive packets reach the protocol and leave the log as one batch | Leaf's event loop, together | 1.18, 1.18 | 1.16, 1.16 |
| | Sender's event loop, one run each | 1.88 | 1.73 |
| | A head's searches in range sets; the second figure is from `unshaped` | 0.15 | 0.01 |
| Non-temporal stores for both copies | The copies in the event loop, one run each | 0.16 | 0.14 |
| | Write thread, together | 0.38, 0.39 | 0.30, 0.35 |
| libsodium for Ed25519 | Microseconds per check, three alternating runs | 137-141 | 63-64 |
| The timer is armed only if a coalescing sleep finds no event | Leaf's event loop, together, with the stores above | 1.12, 1.15 | 1.11, 1.13 |
| A thread makes the send calls while they take over 30% of the time | What leaves the event loop in `unshaped`: sender; head | | 0.65 of 1.44; 0.41 of 1.72 |
| Further batches are hashed on the pool | What leaves the hash thread at 5 to 6 Gbit/s | | 0.09-0.15 of 0.65 |
| The fan-out daemon sends up to 16 outputs itself | Per GB delivered, 5 receivers on two cores, four alternating runs | 0.39-0.58 | 0.33-0.35 |

- Batching saved 0.12 in look-ups and lost 0.09 in the copy. With one packet at a time, a prefetch had hidden the cache
  misses behind the cipher.
- Earlier entries rejected libsodium for a gain of 0.025 to 0.05. With a busy sibling thread, OpenSSL's scalar code is
  slower than they measured, and the gain was the largest of this list.
- Bundles of control messages, joined GSO batches, smaller write jobs and the larger cache of recent blocks were not measured alone.
- Joining GSO batches for a group broke the retry after a full interface queue: `tbf` drops part of a batch and reports
  success. Only unicast batches are joined.

## Not kept

| Option | Result | Why not |
| --- | --- | --- |
| Coalescing wake-ups for 4 or 8 ms instead of 1.5 | Six receivers on one core, 59,900-byte packets at 280 Mbit/s, together: 2.79, 2.72 and 2.49 | Rate control reads queueing from arrival times, with targets from 0.5 ms. It would need kernel timestamps. The same holds for the fan-out daemon, whose cost on one core is mostly per datagram |
| Deferring verification for 150 instead of 60 ms | The same at 220 Mbit/s: write thread 0.28 and 0.20 | A backlog of 125 ms limits the sender's rate |
| Syncing every 1 s instead of 0.4 s | Sync thread 0.066 and 0.041 | Too little for later confirmations |
| Run-to-completion, so that hashing finds the bytes cached | At most 0.05 to 0.1, from the table above. Not built | The event loop is the limit by relay |
| Sealing from a view of the log, with a prefetch per packet | In a loop, copy and cipher take 0.20 instead of 0.25 | A second read interface for 2% of a head |
| Direct writes from the window's blocks | Would save the 0.12-0.15 of the last copy. Not built | Headers of any size lie between payloads, and files start anywhere, so a byte's alignment is unknown when it arrives |
| BLAKE3 | `b3sum` 1.2 took 0.23-0.31 | Debian 12 has no C library, and reuse compares with the SHA-256 digests of stored versions |

Halving a leaf's time needs a new frame format: a cheaper hash, one signature for several frames, and aligned payloads.

## Result

Release 0.1.0 and commit 1e3fd6e ran alternately, three times each, on an otherwise idle 32-core AMD EPYC without AVX-512.
The later commit also has the parallel source and the new rate control, so the differences are not the data path's alone.

| Case | 0.1.0 | 1e3fd6e | Goal |
| --- | --- | --- | --- |
| `unshaped-8gb` by multicast, Gbit/s | 6.15, 6.01, 6.53 | 8.20, 7.80, 8.14 | 10 |
| Its sender's copies of the data | 1.09, 1.21, 1.06 | 1.03, 1.03, 1.03 | |
| `unshaped-8gb` by relay, Gbit/s | 5.01, 4.34, 4.82 | 4.35, 3.98, 4.48 | 8 |
| `cpu-per-byte --size 1GB`: leaf, s/GB | 1.94, 2.04, 2.00 | 1.75, 1.84, 1.77 | 1.0 |
| Head, s/GB | 3.11, 3.26, 3.18 | 2.77, 2.89, 2.79 | 1.6 |
| Sender by multicast, s/GB | 3.70, 3.82, 3.81 | 4.07, 4.27, 4.00 | |
| Sender by relay, s/GB | 3.97, 3.98, 4.04 | 5.21, 5.29, 5.17 | |
| Time by relay, T1 | 1.10, 1.23, 1.10 | 1.26, 1.25, 1.22 | |
| `stream-steady` for 10 s, p99 latency in s | No result | 0.124, 0.118, 0.122 | 0.08 |

The two `cpu-per-byte` runs and the stream ran at the same time, on separate CPUs. Every goal is missed. Relay is slower than
before, and the sender takes more CPU time; neither cause was isolated.

- By multicast, the write thread is the likely limit: 0.85 to 0.95 s/GB on a tmpfs in the loaded profiles, or about 9 Gbit/s.
- By relay, a head's event loop takes 1.3 s/GB in those profiles, which allows 6 Gbit/s. It still opens and seals every packet.
- With 9,000-byte packets, 16 files, 4 GB and huge tmpfs pages, the data path's changes and the parallel source under the old rate
  control gave 7.13, 7.56 and 7.11 Gbit/s, against 6.66, 4.60 and 6.86. The goal is 20.
- A stream's root may send the sender a request only every 27 ms, and most frames need such a repair at 1% loss. That is the
  likely cause of the latency.

The simulator gave these times in T1 for 10 Gbit/s with a 40 ms round trip, against a goal of 1.2. By relay with seed 1,
members keep changing parents.

    treecast-sim run --receivers 8 --sites 2 --data-path PATH --link-rate 10gbit --site-rtt 40ms --loss 0.1% \
        --size 40GB --disk-rate 20gbit --queue 12MB --receive-buffer 32MiB --seed SEED

| Seeds 1 to 3 | 0.1.0 | a22c723 |
| --- | --- | --- |
| Multicast | 1.09, 1.08, 1.08 | 1.10, 1.10, 1.10 |
| Relay | 1.16, 1.16, 1.17 | 2.05, 1.10, 1.10 |
