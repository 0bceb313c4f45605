# Small files: merged reads, separate syncs, fewer system calls

All runs were on a loaded virtual machine, old and new alternately. The "cloud disk" is a loop device over FUSE with 3,000 IOPS, 125 MB/s and 1 ms.
`tests/process/test_small_files.py` counts the requests, and `bench/many_files.py` times the pushes.

## Reads

The re-hash of reused files made one synchronous direct read for each. More threads cannot help at 3,000 IOPS, where 10,000 reads take 3.3 s. The kernel merges
adjacent requests only if one call submits them, so a frame's files are now read by one `io_submit`. io_uring would do the same, but distributions disable it.

| One file of 10 kB changes | 0.4.0 | Now |
| --- | --- | --- |
| 10,000 files, cloud disk, ext4, two cores | 10.3, 10.4, 10.7 s; 10,002 reads | 3.0, 2.7, 3.5 s; 4,135, 3,750, 6,571 reads |
| The same on 12 cores, once: ext4; XFS | | 2.5 s; 2.2 s. The first push takes 2.5 s |
| 4,000 files, 10 ms for each request, once: ext4; XFS | 25.1 s; 24.6 s | 1.7 s; 1.4 s |

Several writing workers interleave the files of neighbouring frames on an ext4 disk, so fewer reads merge: 3,787
against 250 with one writer, on 12 cores, which is 2.5 s against 1.7 s. Separate syncs now start the write-back in the order of the paths, which cut the reads of 5,000 files from 397, 1,938 and 1,397
to 160, 141 and 146. `syncfs` still allocates in the order of the writes.

## Syncs

Above 32 files, a checkpoint used `syncfs`, which writes every program's dirty pages. Beside a job that kept 200 MB dirty on a disk of 50 MB/s, a push of 20 MB
took 18.0, 17.8 and 17.9 s instead of 1.1 s. It took 1.2 s in all three new runs.

Always syncing separately has a price: the kernel merges the writes of different files only inside `syncfs`. `sync_file_range`, asynchronous `fsync`
and io_uring all submit each file by itself. The first push of 10,000 files to the cloud disk:

| Option | Seconds | Writes |
| --- | --- | --- |
| Always `syncfs` (0.4.0) | 3.6, 3.2, 3.1 | 757 to 1,002 |
| Separately if the host has more dirty bytes than 32 KiB for each file; 94 MB were dirty on another disk | 5.3 | 9,181 |
| Also try `syncfs` once the separate syncs have cost as much, and keep it if it was faster (chosen); 60 to 300 MB were dirty on another disk | 5.2, 5.1, 5.3 | 5,059 to 6,334 |
| The same with no dirty pages, on 12 cores | 2.5 | 1,600 |

So a first push of small files to a disk that is short of IOPS is up to 1.7 times slower while the host has dirty pages elsewhere. Linux counts them for a file
system only in debugfs. The chosen rule saves a third of the requests, but in so short a push it gained no time; a longer one pays only for its beginning.

A symbolic link cannot be opened for `fsync`, and forced a `syncfs` too. The journals of ext4 and XFS commit in order, so syncing a later change of a directory covers it.

## CPU time

A linked file took 13 path look-ups in seven passes. The figure is the receiver's CPU time for 60,000 unchanged files of 2 kB on a tmpfs, on 12 cores.

| Change | CPU s | Divided by the first push's |
| --- | --- | --- |
| 0.4.0 | 4.4, 4.9, 4.2 | 1.98, 2.28, 1.94 |
| Pass each status on to the later passes, read the file system's clock once for each batch, and leave a link to its directory's sync | 2.8, 2.7, 2.7 | 0.92, 0.94, 0.95 |
| Also look up each directory once, and open no descriptor to link a file | 2.3, 2.2, 2.5 | 0.77, 0.78, 0.90 |

The first push's own CPU time rose from 2.2 to 2.9 s with parallel writes, which flatters the ratio. Against 2.2 s, an unchanged push now costs about the same.

Wrong guess: that walking the paths was the main cost. The directory cache alone gained 2% to 5%. The time goes to the 13 system calls that remain for each file, and to cache
misses on its inode in each of three passes. On XFS a reflink of a small file costs more than writing it: 1.6 CPU s against 1.3 for 10,000. Hard links would be cheaper there, but change the kept
version's ctimes.

200,000 unchanged files took 7.9 s, and `rsync --checksum --link-dest` 19.1 s (one run, before the last change; 0.4.0 took 9.3 s).
