# Direct or buffered writes at a receiver

## Problem

A receiver writes every byte once and rarely reads it. Buffered writes fill the page cache, at the expense of the jobs
on the server, and leave dirty pages for the next sync. Chunks have arbitrary sizes, so frames are not aligned.

## Measurements

One 2 GB file through a replica, synced every 100 ms, until publication. Runs alternated, on a 32-core virtual machine
with a load average of 24 to 56. `replica-pipeline.md` describes the driver.

| ext4, three runs | Gbit/s | CPU of the write and sync threads (s) |
| --- | --- | --- |
| Direct | 7.9, 8.6, 8.5 | 0.56, 0.60, 0.61 |
| Buffered | 4.2, 12.4, 13.2 | 3.55, 0.90, 0.83 |

The first buffered run was probably slow because the virtual machine had never touched those pages; the first run on
tmpfs was similar, at 1.4 Gbit/s.

| tmpfs, four runs | Gbit/s |
| --- | --- |
| `fallocate` first | 6.1, 5.2, 5.9, 6.0 |
| Only `ftruncate` and a check of the free space | 7.3, 7.7, 6.3, 6.9 |

On tmpfs the write thread is the limit, with 1.7 s of CPU for 2 GB. `dd` from `/dev/zero` took 1.7 s for the same size,
so one writing thread could not reach 10 Gbit/s there at that load.

## Decision

Writes of 256 KiB or more are direct. Whole pages go through an aligned buffer, and the partial pages at both ends
through the page cache, which needs no state between frames. Direct writes cost a third less CPU than the best buffered
run, and have the better worst case. They are slower at best, because only one 1 MiB write is in flight; deeper queues
were not tried, and `storage-cpu.md` covers larger writes. On tmpfs, writes are buffered and space is not allocated in advance.

Several writes are in flight since 0.5.0; see `receiver-write-path.md`.

## Mixing direct and buffered I/O

open(2) advises against the mix, so it was checked against `mm/filemap.c` and `fs/iomap`.

| Hazard | Why it does not apply |
| --- | --- |
| A dirty page or large folio is written back over direct bytes | A direct write first flushes and invalidates every cached page that it overlaps, and is buffered if that fails. One thread makes all writes to a file, so no page becomes dirty meanwhile |
| The read-ahead of a repair read caches zeros during a direct write | `iomap_dio_complete` invalidates the range again before the write returns, and the bytes are not read from the file until then |
| That invalidation fails | The disk is correct. `dio_warn_stale_pagecache` records `EIO` for the file's next `fsync`, and a repair's recipient verifies every chunk |

`PosixFileTest.ConcurrentBufferedReadsDoNotHideOrUndoDirectWrites` runs this race. No code had to change.

## Small files

A sync that covers more than 32 paths uses one `syncfs`; see `write-back-errors.md`. In this measurement it also opened each
file again. 100,000 files of 4,000 bytes took 8.2 s on ext4, and 12.5 s at a load average of 116. The write thread
used 6.0 to 6.7 s of CPU, with ext4's directory search and insertion at the top of the profile, and the sync thread
0.85 s. Creating files on several threads was not tried.
