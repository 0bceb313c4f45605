# A receiver's path from RAM to the disk

## Problem

Release 0.4.0 copied every received byte into 512 KiB blocks, hashed it on one thread, and wrote it on another with one
synchronous direct write at a time. Profiles and stress runs showed three limits:

- One write in flight used half of a fast disk, and one thread created all small files.
- The window counted blocks instead of bytes. Scattered changes filled it, so it dropped bytes that had been requested: up to 3.3 times the needed bytes were sent.
- With 2% of a file's pages changed, each chunk was an unaligned buffered write, and the chunks between them separate direct reads. That took 1.5 to 2.8 times as long as all new data.

The goals were 20 Gbit/s on four cores, about 0.55 CPU s/GB for storage, and scattered changes that are faster than new data.

## Method

`micro_benchmark --benchmark_filter=replica` passes a signed log in payloads of 256 KiB to a replica, on four vCPUs of an AMD EPYC and ext4 on virtio.
It excludes the copy that stands in for decryption. The other 20 vCPUs had a load average of 40 to 100, which moved one binary's cost between 0.74 and 0.90 s/GB.
Only alternating runs can be compared. *Serial* is the commit "Keep received log bytes by reference", which still had one write thread.

## Buffers

The window is an ordered map of shared pieces, and its capacity counts their bytes. It refuses a byte only if the *unstored* bytes exceed the capacity. Frames that wait
for the reuse of chunks count as stored for the protocol, so they must not take its credit. A piece that is mostly a duplicate is copied, because its rest would keep the whole buffer alive.
The pool behind `allocate_buffer` has eight sizes for each power of two, hands out the buffer that was freed last, and is emptied after 0.5 to 1 s without an allocation.

The saved copy was not measured alone; `data-path.md` has 0.07 to 0.10 s/GB for it.

## Several writes in flight

A throwaway program wrote 1 GiB to an allocated file with `O_DIRECT`, on one vCPU. Three runs each:

| Method | Gbit/s | CPU s/GB |
| --- | --- | --- |
| One thread, 4 MiB | 13.2, 14.3, 17.7 | 0.023-0.026 |
| Four threads, 4 MiB | 24.8, 25.4, 25.6 | 0.015-0.020 |
| io_uring, depth 4, 4 MiB | 18.8, 24.0, 27.6 | 0.014-0.015 |
| Eight threads, 1 MiB | 17.5, 17.8, 21.0 | 0.033-0.038 |
| io_uring, depth 8, 1 MiB | 13.5, 20.1, 21.2 | 0.023-0.026 |

Threads are as fast, and cost at most 0.01 s/GB more. They need no library and no fallback, and the fault tests' `LD_PRELOAD` and the simulator see the same calls.
So the job that hashes a batch of frames also writes it. Storing the headers and the commit stay on one thread, and jobs complete in order, so that an empty job is a barrier.

ext4 and XFS take the inode's lock shared for an aligned direct write, and exclusively for a buffered one. By that reasoning, the buffered partial pages at the ends of
each write would drain the queue; that variant was not built. A write instead leaves its partial page in `PageFragments`, and the adjacent write takes it. Only what is left
when a frame's header is stored goes through the page cache. That also keeps the rule of `direct-io.md`: concurrent writes share no page.

| Case | Measure | Serial | Parallel |
| --- | --- | --- | --- |
| One file of 2 GB | Gbit/s | 12.6, 12.2, 14.5 | 19.6, 20.0, 19.4 |
| | s/GB | 0.85, 0.90, 0.86 | 0.79, 0.84, 0.86 |
| The same while the disk was less busy, before the fix of `ranges::copy` below | Gbit/s | 19.6, 17.5 | 22.6, 18.8 |
| One file at 1 Gbit/s | s/GB | 1.15, 1.24, 1.19 | 1.17, 1.27, 1.22 |
| 2,000 files of 500 kB | Gbit/s | 3.6, 6.3 | 6.2, 6.6 |
| | s/GB | 1.44, 1.12 | **1.73, 1.76** |
| 50,000 files of 4 kB | Seconds | 3.1, 3.3 | 1.6, 2.0 |
| | s/GB | 15.6, 16.8 | **23.8, 25.7** |
| One file of 2 GB on tmpfs | Gbit/s | 7.8, 9.7 | 9.5, 8.7 |

Small files cost more CPU time: adjacent frames create files in the same directory, and a fifth of the workers' samples spin on its lock.
The files of 500 kB spent 0.07 s/GB pinning small pages. Their buffers are now huge pages too, which was not measured again.

## The number of threads

A thread that waits for the disk holds no core, so one count does not suit both a slow disk and a small host. The pool has as many runnable threads as cores, and starts
up to 32 while others are in a `BlockingScope`. Threads exit after 0.4 s without a job. Three seconds after a push with scattered changes, a receiver had 13 MB of anonymous memory and
19 MB of mapped files, against 43 and 18 MB for 0.4.0. Half of the 13 MB were malloc's arenas, whose number is now limited; that was not measured again.

## Scattered changes

One job now reads a changed file's frame once, from the reflink or the previous version. It lays the received chunks over that, verifies all, and writes whole pages.
On a reflink it compares the received chunks with what it has read, and writes only the pages that differ. Gaps of up to 64 KiB are written too, which saves about a quarter of the requests.

Real pushes over loopback to one receiver on a loop device, on 12 vCPUs. Figures are seconds for all new data, and then for the changed version.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| XFS, 3 GB, 2% of the pages; three alternating runs | 5.5 and 12.9; 5.1 and 8.8; 5.3 and 10.1 | 5.5 and 3.6; 5.4 and 3.2; 4.4 and 3.7 |
| ext4, 2 GB, 5% of the pages, three versions in a row | 2.5 and 3.7, 3.7, 4.0 | 2.5 and 2.2, 2.0, 2.0 |
| Its transmitted bytes over the needed ones | 2.79 | 1.00 |

`LD_PRELOAD` emulated a slow disk by adding 10 ms to each direct read and write, but not to buffered ones, which favours 0.4.0. 1.5 GB with 2% of the pages changed; single runs that did not alternate:

| Version | XFS | ext4 |
| --- | --- | --- |
| 0.4.0 | 6.1 and 8.7 | 6.2 and 21.3 |
| One job for each frame, on 16 threads | 2.9 and 6.2 | 2.5 and 2.7 |
| Up to 32 threads, and gaps of 64 KiB | 3.4 and 3.1; 3.7 and 3.1 | 3.8 and 2.7 |

The margin is small there. A frame on XFS still takes about five requests in a row.

## What failed, and wrong guesses

| Option | Result | Decision |
| --- | --- | --- |
| A job for each frame, as soon as it is complete, so that it is still in the CPU's cache | 1.41 and 1.83 s/GB at 1 Gbit/s, against 0.97 and 1.09. Wake-ups, the write's completion and two partial pages for each MiB cost more than a cold cache | A dataset's batch fills for up to 4 MiB or 60 ms, except in its first 32 MiB and after its trailer. A stream never waits |
| `std::ranges::copy` to join the chunks that span two pieces | GCC 12 copies a constant range byte by byte: 0.065 s/GB | `std::copy_n` |
| `memcpy` into the aligned buffer, because the source is now cached | 0.93, 0.83, 0.87 s/GB against 0.77, 0.83, 0.75 | Non-temporal stores stay |
| tmpfs: `mmap`, `MADV_POPULATE_WRITE` and `memcpy` on four threads, which avoid the inode's lock | 15.7-16.8 Gbit/s at 1.47-1.55 s/GB, against 10.6-12.5 at 0.64-0.76 for `pwrite`, without hashing | Twice the CPU time, and a truncation would raise SIGBUS. Rejected |
| tmpfs: only allocating the pages that way, then `pwrite` | 14.4-15.9 Gbit/s at 1.58-1.73; with `MADV_POPULATE_READ`, 7.4 at 1.4 | Rejected |

## What stands in the way

The workers' samples for the large file, in s/GB: SHA-256 0.41 and its prefetching 0.05, the aligned copy **0.09**, joining chunks 0.02, first use of the huge pages 0.04, and 0.12 for the rest.
Headers and syncs take 0.045 on their threads, and the signatures are checked on the event loop. The goal of 0.55 is missed, and hashing alone is 0.46 on this loaded host.

Decrypting to an aligned address would save the 0.09. The connection would have to know each frame's file offset before its payload arrives, and only one file of a frame can
be aligned. It was not built. tmpfs and small files need no such copy, and get none. One file on tmpfs stops near 10 Gbit/s, because the kernel serializes its writes.

While writes to a file overlap, its change time is not compared between them. On a saturated disk that lengthens the interval of `bugs/open-writer-of-large-file-is-missed.md`.
