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

## Longer turns, and the receivers' memory

*Before* is the commit "Update the process tests' durations". The load average was 80 to 220, so rates on unshaped links mean little. `dense_host` ran with
`--rate 450mbit --size 500MB`, and the versions ran at the same time and rotated between the CPUs.

### Memory

A receiver in `fast-multicast` took up to 1,260 MiB. My first guess was a leak of buffers. A log of the window's sizes showed two other causes:

- The window covers 150 ms and six round trips. It used the current round trip, which an overloaded host inflates. It now uses the least one.
- The cache of the group's data took half of that capacity: 101 of 130 resident MiB, at a capacity of 203. It now takes 56 MiB, or a quarter of a larger capacity.

In three alternating runs, the peak fell from 393 to 635 MiB to 199 to 269, at **2.69 to 2.88 Gbit/s against 2.98 to 3.41**. With 1.5 GB on four CPUs, it fell from 212 to 345 MiB to 138 to 190,
at 1.54 to 1.82 Gbit/s against 1.62 to 1.73. The two changes were not measured separately, and neither on an idle machine.

An idle receiver took 26 to 27 MiB after a push, because `PayloadBuffers` kept up to four buffers of 1 MiB. It now takes 22 to 24 MiB, of which 19 are mapped files.

### What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A dataset's turns are up to 16 ms or 3 MiB apart, instead of 4 or 8 ms, and the kernel's send queue holds a whole turn | Relay, two runs | 2.20, 2.42 | 2.02, 2.28 |
| | Group | 1.84, 1.79 | 1.71, 1.76 |
| | The relay loop's sleeps; context switches; system calls, for each MiB | 4.2; 5.9; 35.5 | 2.2; 3.5; 32.8 |
| The protocol's timers wait for those turns. With the previous change: | Relay, two runs of 600 MB | 2.30, 2.37 | 2.06, 2.01 |
| | Group | 1.85, 1.66 | 1.62, 1.54 |
| The forest's daemon sleeps up to 4 ms, zeroes no batch, and writes the ring with non-temporal stores. These were not measured separately | The daemon | 1.76, 1.70 | 1.28, 1.30 |
| The group's packets are opened into huge pages. Measured with all buffers huge | Group, 600 MB | 1.62, 1.54 | 1.52, 1.46 |
| The threads of fast connections sleep up to 4 ms or 1.5 MiB | `fast-relay --size 2GB`: thousands of context switches | 38, 45, 40 | 37, 35, 36 |
| | A head, in the same runs: no gain beyond the noise | 3.24, 3.04, 2.93 | 3.34, 2.90, 3.02 |
| **All together** | Relay | 2.70, 2.64, 2.90 | 2.38, 2.33, 2.55 |
| | Group: a receiver | 2.08, 2.23, 2.02 | 1.78, 1.99, 1.85 |
| | Group: the daemon | 2.12, 1.98, 2.06 | 1.50, 1.52, 1.44 |
| | Relay without a rate cap, so that the two CPUs are the limit | 2.45, 2.40, 2.42 | 2.27, 2.23, 2.28 |
| | Group without a rate cap: a receiver | 1.65, 1.66, 1.79 | 1.52, 1.68, 1.49 |
| | `8x1gbit-loss1 --receivers 4 --size 500MB` by relay: a head | 4.03 to 4.48 | 3.32 to 3.64 |
| | Its sender | 3.70 to 3.74 | **3.92 to 4.74** |
| | Its seconds | 4.51 to 4.59 | 4.53 to 4.59 |
| | Its seconds by multicast | 4.69 to 4.70 | **4.75 to 4.97** |
| | `fast-relay --size 3GB`: a head | 3.44 to 3.71 | 3.19 to 3.55 |
| | The same in Gbit/s, where `mbuffer` reached 2.57 to 3.74 | 2.29 to 2.77 | 2.34 to 2.65 |

A whole host thus takes 12% less by relay and 14% less by the group, and about 8% less once it is CPU-bound, because its turns are then long anyway.

- Long turns are off for an open stream, while a replica reads or reuses local chunks, and within 100 ms of data that the node sends or acknowledges by datagram.
  A full send queue selects the short turns, since a connection takes at most 2 MiB in one.
- A sleeping daemon would look like a queue to the group's rate control. Each fragment therefore carries the sum of its sleeps, and a receiver gets the time at which the
  batch would have been released without them. Delays of the real network still show.
- A first fault of a huge page [can take 15 ms](window-page-faults.md), and each use saves about 0.15 ms. A flow gets one for each 256 MiB, up to 32. A short push so gains
  almost nothing, and the gain of a long one is **extrapolated**.

### What failed

| Option | Result |
| --- | --- |
| Turns of 32 ms | Relay 2.07, 2.35 against 2.02, 2.28; group 1.64, 1.63 against 1.71, 1.76. It exceeds the 25 ms that a pacer makes up |
| A connection's records share buffers of 1 MiB, the size of the group's, so that the pool maps less | 2.30, 2.25, 2.63 against 2.38, 2.33, 2.55, and without a cap 2.31, 2.22, 2.39 against 2.27, 2.23, 2.28. The peak grew by 7 to 42 MiB |
| The same with huge pages | 2.00, 2.13 against 2.06, 2.01, with 20 MiB more. A head in `fast-relay` took 2.79 to 2.81 against 2.92 to 3.03 |
| The chunker takes two bytes in each step of its dependency chain | 0.34 to 0.40 against 0.33 to 0.49, in a throwaway program |
| Open packets straight from the ring. Not built | An estimated 0.07, but the daemon could then change a packet between its authentication and its decryption |

### The roofline, and why workers still do not run to completion

`perf` with kernel stacks, one run each. The first two columns are CPU-bound hosts with 800 MB, and the third is a head in `fast-relay`, which forwards 0.67 copies.

| | Group | Relay | Fast link |
| --- | --- | --- | --- |
| SHA-256, with its prefetching and joined chunks | 0.51 | 0.52 | 0.57 |
| Ed25519 | 0.10 | 0.09 | 0.10 |
| AES-GCM | 0.22 | 0.33 | 0.37 |
| Copies from the ring, or from and to sockets | 0.17 | 0.33 | 0.35 |
| The kernel's TCP | | 0.27 | 0.47 |
| The aligning copy, writes and syncs; or the tmpfs | 0.21 | 0.24 | 0.93 |
| **Work on each byte** | **1.21** | **1.78** | **2.79** |
| Mapping a window's memory, which a push pays once | 0.15 | 0.19 | 0.04 |
| Other softirqs, mostly the test bed's packet steering | | | 0.6 |
| Sleeps, wake-ups, the protocol and the rest | 0.38 | 0.55 | 0.85 |
| Total | 1.74 | 2.52 | 4.28 |

A frame spans four or five blocks, which arrive on different connections, so no thread receives a whole frame. Workers that run to completion need whole frames on a stripe,
which the [pull engine](pull-engine.md) rejected for slow links. They were not built, because the profile leaves them little:

- The wake-ups between threads, by futex and eventfd, are 1.4% of the samples in `fast-relay`, and the sleeps between turns 3.5%.
- Warm caches would save an estimated 0.2: the prefetching, and part of the hashing and sealing.
- The prototype's factor of 3.3 came from using four threads instead of one. Connections and hashing already run on several.
- 1.5 times `mbuffer` is out of reach for any threading. The kernel serializes the writes to one file on a tmpfs, which [stop at 10 to 12.5 Gbit/s](receiver-write-path.md), where `mbuffer` is too.
  The prototype's 20 Gbit/s had a file for each thread.

What is left comes in pieces of 2% to 5%, all estimated: blocks of 500 kB (0.09), fewer requests than 3.7 for each MiB (0.05), scanning for headers on an overloaded relay (0.07),
and keeping a batch's last partial page until the next batch (0.04).

## Against 0.4.0 on an idle machine

Three alternating runs of 9a7286a and 62097621, on 32 virtual CPUs. The relay at 100 Mbit/s and the stream ran side by side, on separate CPUs.

| Case | 0.4.0 | 62097621 |
| --- | --- | --- |
| `fast-relay`, Gbit/s; `mbuffer` reached 8.6 to 12.0 | 1.93, 3.99, 3.77 | 8.47, 7.80, 6.69 |
| Its heads, CPU s/GB | 5.88, 2.96, 3.05 | 3.21, 3.05, 3.10 |
| Its sender, CPU s/GB | 4.98, 3.76, 4.27 | 3.15, 3.17, 3.15 |
| `fast-multicast`, Gbit/s | 4.94, 5.10, 4.37 | **4.26**, 5.92, 4.44 |
| Its leaves' peak, MiB | 611, 124, 102 | **434, 385, 540** |
| `32x100mbit-loss1` by relay, T1 | 1.11 three times | **1.27, 1.32, 1.29** |
| `8x1gbit-loss1` by relay, 1 GB, T1 | 1.17, 1.26, 1.25 | 1.18, 1.17, 1.16 |
| `dense_host stream` at 450 Mbit/s, CPU s/GB: a receiver without a reader | 2.55, 2.55, 2.62 | 1.82, 1.75, 1.76 |
| One with a reader; `tail` | 2.45 to 2.57; 1.1 | 2.48 to 2.65; 1.1 |
| The daemon | 2.82 to 2.98 | 1.28 to 1.35 |
| A receiver's peak, MiB | 38 to 43 | **159 to 175** |

Full links of 100 Mbit/s over TCP are still 15% to 19% slower than with 0.4.0. The changes that help there in the simulator, which has datagram connections, gained little: it was 1.28 to 1.40 before them.
