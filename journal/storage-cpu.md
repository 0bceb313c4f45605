# CPU time and memory of the storage stages

## Problem

Several receivers may share one core, so CPU time per GB sets their rate. In a profile of a leaf at 1 Gbit/s on ext4, the
event loop had 51% of the samples, SHA-256 16%, the write thread 17%, Ed25519 7% and the sync thread 3%. The worker
threads slept and woke about 4,000 times per GB.

Unless stated otherwise, figures are from a 32-core virtual machine with a load average of 25 to 70, on loopback with
1,500-byte packets. Versions ran alternately, three times each. The same binary cost 1.2 to 3.0 s per GB within minutes,
so only neighbouring runs can be compared, and the wake-up counts are more reliable than the times.

## Receiving

500 MB at 1 Gbit/s to one receiver on ext4. Each row adds one change to the row above.

| Change | CPU of the process (s) | Of the write thread (s) | Median wake-ups: hash, write, sync |
| --- | --- | --- | --- |
| Before | 0.73, 0.62, 0.63 | 0.14, 0.12, 0.11 | 593, 967, 464 |
| One job for headers and payloads, started every 4 MiB or 60 ms | 0.72, 0.60, 0.56 | 0.11, 0.11, 0.08 | 192, 668, 416 |
| Sync every 400 ms instead of 100 ms | 0.60, 0.52, 0.51 | 0.11, 0.08, 0.08 | 163, 645, 158 |
| One direct I/O buffer per transfer, in huge pages | 0.55, 0.50, 0.53 | 0.08, 0.06, 0.07 | 160, 645, 176 |
| One write for consecutive frames | 0.56, 0.54, 0.47 | 0.07, 0.06, 0.05 | 156, 328, 152 |
| Prefetch the next packet's destination | 0.47, 0.51, 0.38 | 0.06, 0.06, 0.04 | 161, 326, 149 |
| Window blocks in huge pages | 0.55, 0.50, 0.45 | 0.07, 0.06, 0.05 | 163, 332, 156 |

- The first run of the second row took 18 s instead of 4.4 s. The cause was not found.
- Huge window blocks gain nothing at this rate, and may cost a little. They are kept for a full window, where page
  faults fell from 41,861 to 4,569 per GB (one run each).
- The remaining 8,000 wake-ups are the event loop's, one for each burst of packets.
- libsodium verifies a signature in 33 us and OpenSSL in 58 us. That is 0.025 s per GB, too little for a new dependency.

## Reuse

1 GB with 2% overwritten or inserted, to one receiver.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The sender reads into the frame's own buffer | CPU of its reading thread (s) | 0.77, 1.12, 0.99 | 0.84, 0.83, 0.98 |
| | The same, with the receiver on tmpfs | 1.25, 2.72, 0.99 | 0.96, 1.90, 1.08 |
| Its read cache holds 32 instead of 64 MiB, in the same runs | Its peak memory (MiB) | 120, 175, 215 | 122, 118, 143 |
| Headers of skipped frames wait in sparse blocks | The receiver's peak memory (MiB) | 150, 156, 168 | 69, 103, 90 |

The window assumed that untouched pages are free. That is false for huge or recycled blocks: each 2 kB header ahead of
the verifier kept a whole block resident, over a range that can exceed 2 GB.

That push took 1.79, 1.28 and 1.50 s without a rate cap, against about 8.7 s for a full one at 1 Gbit/s. The
`change-2-percent` case (4 GB, three receivers on tmpfs) took 55.9 and 15.8 s on eight shared CPUs at a load average of
76, although the sender sent only 2 to 3% of the data. Those runs were not profiled.

Kernel copies were tried outside the product, on one cached 1 GB file, until it was synced:

| File system | Method | Time (s) | System CPU (s) |
| --- | --- | --- | --- |
| ext4 | Read and direct write, as a receiver does | 0.73, 0.62, 0.70 | 0.16, 0.17, 0.19 |
| ext4 | `copy_file_range` | 0.77, 0.84, 0.70 | 0.54, 0.69, 0.50 |
| XFS on a loop device | Read and direct write | 9.75, 0.84, 0.76 | 0.25, 0.21, 0.20 |
| XFS on a loop device | Reflink | 0.014, 0.011, 0.010 | 0.007, 0.006, 0.004 |

`copy_file_range` does not pay. Reflinks would remove the write of aligned, unchanged ranges, which matters on a disk slower
than the sender's whole-file SHA-256 (about 0.9 s per GB). They are not built.

## Idle memory

After 100,000 files a receiver stayed at 64 MiB resident. Keeping only the encoded manifest and calling `malloc_trim`
gives 29 MiB after 2 s. A fixed `M_MMAP_THRESHOLD`, which also stops glibc from raising its trim threshold, gives 20 MiB,
of which 5 MiB are anonymous (one run each).

## Small pushes

1 kB to 300 receivers takes 0.15 to 0.20 s on tmpfs, so the disk is the limit. Writing a label's first record in place,
to save two of its three journal commits, gained nothing: over seven runs each on ext4, 0.49 to 1.34 s (median 0.83)
before and 0.57 to 1.30 s (median 0.86) after. It was reverted. Issuing a receiver's 17 syncs concurrently was not tried.

## A trap

On this virtual machine, the first tool of each benchmark round often ran far slower, probably because it touched memory
that the host had reclaimed. One build took 5.2 to 8.5 s in the first position and 3.2 to 3.6 s in the fourth.

## Five receivers on two cores

In the lab, multi-buffer SHA-256 took 0.6 s/GB, although the library reaches 0.36 on cached data. Received bytes are in no
cache. Nearly half of the routine's samples were in the rounds that load the next block of each lane: one lane's miss stalls all 16.
The gap is 0.1 s/GB on a quiet Zen 5 host and 0.24 on a busy one, which is probably why `roofline.md` missed it.

A throwaway program hashed 3 MiB batches of chunks. Figures are medians of 150 interleaved repetitions, each beside its own baseline.

| Variant | Baseline (s/GB) | With it |
| --- | --- | --- |
| Cached input, the floor | 0.59 | 0.37 |
| SHA instructions in two lanes instead of AVX-512 | 0.60 | 0.73 |
| Huge pages | 0.60 | 0.56 |
| Chunks in address order instead of longest first | 0.60 | 0.63 |
| Prefetch the submitted chunk into L2 | 0.60 | 0.59 |
| Prefetch the next chunk into L1 | 0.59 | 0.51 |
| The same, and one line in each page of the chunk after it, for the TLB. Kept | 0.59 | 0.48 |
| The kept variant with SHA instructions | 0.69 | 0.65 |
| Hash and copy to the aligned buffer in one pass, against the kept variant and a separate copy | 0.48 | 0.52 |

The product pushed 650 MB at 550 Mbit/s, in 59,900-byte packets with 0.1% loss, to five receivers on two CPUs and ext4. Other jobs
moved one binary's cost between 1.5 and 2.4 s/GB, so each pair of versions ran at the same time: on separate CPUs for the rows marked *,
and otherwise on the same two, in alternating start order. Figures are means of six runs, in s/GB for each receiver.

| Change, by itself | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| The prefetching above * | Hash threads | 0.65 | 0.54 | Yes |
| A finished job no longer ends the deferral | Write thread | 0.28 | 0.22 | Yes |
| | The process | 1.77 | 1.69 | |
| | The process without a rate cap * | 1.57 | 1.54 | |
| The non-temporal copy takes a cache line per iteration and prefetches a page ahead (eight runs) | Write thread | 0.218 | 0.196 | Yes |
| | Event loop | 0.892 | 0.870 | |
| One allocation for a chunk that crosses a block boundary, in the same runs | Hash threads | 0.502 | 0.487 | Yes |
| All kept changes together | The process | 1.90 | 1.69 | |
| Defer 8 MiB or 120 ms, instead of 4 MiB or 60 ms (four runs) * | Write and hash threads | 1.02 | 0.99 | No |
| | Duration of the push (s) | 9.9 | 14.9 | |
| `memcpy` into the window, so that the bytes stay in a cache | The process | 1.79 | 1.77 | No |
| Buffers that each thread keeps for chunks that cross a block boundary | Hash threads | 0.53 | 0.51 | No |

- Each completion had started a job for the frame that arrived meanwhile, so 62% of the direct writes held one frame.
- The longer deferral probably slows the sender because a member reports a storage limit once 125 ms of data are unstored.
- The search for holes is not in the profile. Ed25519 takes 0.09 s/GB, which only larger frames would lower. All buffered writes,
  including the partial pages around direct writes, take 0.02, and their write-back 0.013.
- Direct writes from the window would save a copy of 0.06 to 0.11 s/GB. They were not built: a payload's address would have to match
  its file offset modulo the block size, and that offset is unknown until the frame's header has arrived.
