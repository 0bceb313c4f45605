# CPU time per byte with the pull engine

## Problem

On the lab's two-core machines, five receivers and a daemon are CPU-bound, so their cost per byte decides when the slowest machine finishes. A minimal program
needs 0.75 s/GB for each receiver. On fast links the goals were `mbuffer`'s rate, 0.95 s/GB for a leaf, 1.3 for a head, 1.6 for the sender without file digests,
and 2.0 for a stream's receiver with its `tail`. **All of these are missed.** This file has the gains, and the profile that shows what is left.

## Method

`python3 -m bench.dense_host` runs five receivers on two CPUs, with ext4 on virtio and packets of 59,900 bytes: 600 MB at 600 Mbit/s, or a stream of 200 MB at
200 Mbit/s. The machine was a Zen 4 virtual machine with a load average of 70 to 150 on 32 CPUs, of whose time up to 39% was stolen. One binary's cost moved by a
quarter within minutes. Versions therefore ran at the same time on separate CPUs, and rotated between them; compare figures at the same position in a row.
*Before* is the commit "Select the pull engine by default". All figures are CPU s/GB.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A connection on the event loop no longer wakes that loop through its eventfd, and asks the kernel for unread bytes only in the middle of a record | Relay | 2.27, 2.44, 2.70 | 2.18, 2.37, 2.62 |
| `RecordCoalescer`: the loop sleeps up to 4 ms between turns, unless a connection has unsent bytes | Relay | 2.18, 2.37, 2.62 | 2.10, 2.25, 2.45 |
| | The loop's context switches in 8 s | 4,500 to 5,200 | 2,200 to 2,300 |
| | Its cost: seconds for 500 MB to five receivers at 1 Gbit/s with 1% loss, four alternating runs | 4.58 to 5.03 | 4.60 to 4.86 |
| From its second pass over the fan-out ring, a receiver copies from a mapping instead of with `pread` | Group | 1.71, 1.67, 2.10 | 1.63, 1.64, 1.95 |
| | The same in the profile | 0.30 | 0.15 |
| A new buffer's pages are populated in one call | Group | 1.63, 1.64, 1.95 | 1.61, 1.60, 1.91 |
| | Relay without a rate cap | 2.38, 3.56, 4.01 | 2.40, 3.54, 3.93 |
| The sender keeps the bytes that a member will request next | Bytes read over the source's size, `fast-relay` | 1.18, 1.17 | 1.02, 1.02 |
| | The sender, in the same runs | 4.34, 3.99 | 3.79, 3.59 |
| The file digester queues 48 pieces instead of 16 | Not measured by itself. With the previous row: bytes read, at 3.5 Gbit/s | 1.32, 1.09, 1.49 | 1.02, 1.02, 1.02 |
| **All together**, with the last option below | Group | 2.46, 2.03, 1.91 | 2.08, 1.92, 1.81 |
| | Relay | 2.84, 2.61, 2.50 | 2.54, 2.40, 2.33 |
| | Stream: the receiver; `tail` | 4.13, 4.04, 3.95; 1.6 | 4.11, 3.99, 3.80; 1.5 |
| | `fast-relay --size 2GB`, alternating: a head; the sender | 3.29 to 3.42; 3.59 to 3.82 | 3.19 to 3.39; 3.41 to 3.82 |
| | The same in Gbit/s, where `mbuffer` reached 4.65 to 4.83 | 3.06 to 3.88 | 3.32 to 3.52 |
| The final code, with later changes to the protocol | `fast-relay --size 2GB`, alternating: a head; the sender | 2.87 to 3.30; 3.27 to 3.55 | 2.80 to 3.49; 2.76 to 3.33 |
| | The same in Gbit/s, where `mbuffer` reached 4.74 to 9.20 | 3.28 to 4.87 | 3.27 to 5.51 |

`fast-relay` shows no gain beyond its noise, except at the sender. Other jobs shared its CPUs, so it needs a repetition on an idle machine.

The cost is in memory. The mapped ring adds 64 MiB of shared pages to each receiver's resident size until it leaves its last group. In the final
`fast-relay`, a head's peak was 158 to 198 MiB against 189 to 209, and the sender's 328 to 361 against 308 to 437.

## What failed

| Option | Result |
| --- | --- |
| Map only 4 MiB of the ring at a time, to keep it out of the resident size | 0.19 to 0.21 in a throwaway program, against 0.18 to 0.20 for `pread` and 0.08 to 0.10 for the whole mapping. Mapping and unmapping a page costs as much as finding it for `pread` |
| Prefetch AES-GCM's uncached input or output, by page or in steps of 768 to 3,840 bytes | Cached data takes 0.11, uncached 0.17 to 0.20, and the best variant 0.01 less. Steps of 3,840 bytes cost 0.05 more |
| Do not scan for headers if the memory is mostly that of complete frames | `memchr` and `memmove` on the loop stayed at 0.045 in `fast-relay`, probably because stripes that are out of step cause the scans. It is part of all figures after the changes, and was then removed |
| `tail` passes pages that it never reuses to `vmsplice`, which is safe unlike the variant in [group-path.md](group-path.md) | In a throwaway program, 0.23 to 0.41 with huge pages and 0.71 to 0.85 without, against 0.21 to 0.43 for `write` |
| Copy first, and then decrypt in place | 0.24 |
| CUBIC instead of BBR on fast links, to save the pacing timer | A head took 3.9 to 4.5 against 4.2 to 4.6, and the sender 4.3 to 4.8 against 3.9 to 4.2. The noise hides any gain |
| Members also keep the bytes that a child will request next | One stray request keeps 600 ms of data in memory: a peak of 84 to 94 MiB instead of 44 to 54. Even on one CPU, they read only 1.4% of the relayed bytes back from disk |

## What stands in the way

`perf` at 1,500 Hz, for one of the five receivers, one run each:

| | Group | Relay, forwarding 0.8 copies | Stream |
| --- | --- | --- | --- |
| SHA-256, with its prefetching | 0.45 | 0.44 | 0.40 |
| The copy from the ring or the socket | 0.15 | 0.29 | 0.37 with `pread` |
| Opening | 0.19 | 0.12 | 0.22 |
| Sealing and the kernel's send, with loopback's softirq | | 0.44 | |
| Ed25519 | 0.08 | 0.08 | 0.18 |
| The aligning copy, writes and syncs | 0.26 | 0.26 | 1.20, through the page cache |
| **Work on each byte** | **1.13** | **1.63** | **2.37** |
| Loop turns, wake-ups, page faults and the protocol | 0.5 | 0.5 | 1.4 |
| `tail`: reading; SHA-256; the pipe; the rest | | | 0.22; 0.38; 0.55; 0.36 |

- No item of the last 0.5 exceeds 0.06. Divided by their number, a turn costs about 200 us, probably because it finds the caches cold, and a CPU-bound host has few turns anyway.
- Workers that receive, open, hash and forward on one thread were not built. On two cores, the two hand-overs for each 4 MiB are estimated at under 0.05. On fast links, the
  connections already run on threads, and the event loop takes only 0.4 of a head's 3.3. Such workers could save the cache misses of hashing and sealing, an estimated 0.2.
- `fast-relay` is limited by the sum of its CPU time: 13.3 s/GB on 12 CPUs allow 7.2 Gbit/s, where `mbuffer`'s four processes take 5.8. Encryption, hashing, chunking and the
  file's digest add at least 3.3 s/GB to that, so no design with these promises matches `mbuffer` while both are limited by the CPUs. With 25% overhead, 12 CPUs would allow 8.4 Gbit/s.
- A stream's goal is below its work on each byte: two hashes, the page cache and the pipe take 2.5 by themselves.
- A receiver that falls behind takes about 0.4 more in a push of 600 MB, for the first use of its window's and its write buffers' memory. That is paid once.

Not built, with estimated gains:

| Option | Gain | Against it |
| --- | --- | --- |
| One job hashes and writes a stream's frames | 0.25, and 8 ms of latency | The two stages would no longer overlap, which lowers a stream's highest rate |
| A passive receiver sleeps 16 ms instead of 8 | 0.5 for a stream | 12 ms of latency, and slower repairs |
| One system call writes all pieces of a stream's frame | 0.1. In a throwaway program, synced writes of 200 kB took 0.87, of 800 kB 0.58 to 0.75, and after `fallocate` 0.1 less | `File` has no gathering write |
| The sender seals the group's packets straight from its cache | 0.1 | |
