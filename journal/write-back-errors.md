# Seeing every write-back error

## Problem

A receiver closed each file after writing it, and opened it again to sync it. Linux reports a write-back error to the
descriptors that were open when it occurred. A later descriptor gets it only if nobody has seen it yet (`errseq_sample` in
`lib/errseq.c`) and the inode is still cached. A receiver could therefore claim bytes that were not on its disk.

To confirm this, a write of 1 MiB was made to fail on Linux 6.18: ext4 on a loop device, whose sparse image was on a full
tmpfs. Another process then ran `sync FILE` and `sync -f`.

| Call afterwards | Result |
| --- | --- |
| `fsync` or `syncfs` on a new descriptor | Success |
| `fsync` on a read-only descriptor from before the write | `ENOSPC` |
| `syncfs` on a directory descriptor from before the write | `ENOSPC` |
| `read` | All written bytes |
| `read` after `POSIX_FADV_DONTNEED` | None of them |

`syncfs` works because `mapping_set_error` also records the error in the superblock, since Linux 5.8. The fourth row is a
second fault: after a restart, such bytes passed re-verification.

## Options

| Option | Outcome |
| --- | --- |
| Keep every descriptor until its sync | Rejected: at 1 Gbit/s, 400 ms hold 12,500 files of 4 kB |
| Always `syncfs` | Rejected: each sync would wait for the dirty pages of the server's jobs |
| Keep the writing descriptors | Rejected: closing one during a later write looks like another writer to inotify |
| Keep read-only descriptors for 32 files, and use `syncfs` on an early descriptor above that | Chosen; [small-files.md](small-files.md) later raised the limit |

`syncfs` is trusted on ext4, XFS, Btrfs and tmpfs from Linux 5.8. Elsewhere, as on overlayfs, whose superblock does not get
the errors, the writing thread syncs the kept files whenever there are more than 32.

Before it re-verifies an unfinished copy, a restarted receiver syncs the files and evicts them from the page cache.

Stream spools at first only wrote such frames again. That was a wrong guess: on ext4 the second sync succeeded, and the range
still read as zeros after a remount. Their recovery now evicts the unsynced segments too.

## Recovery from a transient error

The same loop device failed its writes for 0.7 s during a push at 32 Mbit/s, and the receiver needed two minutes to catch
up. Each file and directory keeps its error until a sync reports it. A sync stopped at the first error, and the next attempt
came 30 s later. The table gives the duration of the whole test, with and without a restart during the fault.

| Version | 20 MB, mostly in two files | 28 files of 250 kB |
| --- | --- | --- |
| Retry every 30 s | 67 and 126 s | Not measured |
| Retry after 1 s, doubling up to 30 s; progress resets the delay | 13 to 16 s, 6 runs | 100 s twice; unfinished after 135 s four times |
| Also sync the remaining files after an error (chosen) | Not measured separately | 8 to 12 s, 6 runs |

The backoff alone looked sufficient until the second dataset was tried. A constant short delay was not built, because every
attempt re-reads the stored data.

## The durable offset on a full disk

When a shared tmpfs filled, `durable_offset` fell from about 78 MB to 0, 30 s after the error. The retry had replaced the
replica with one that starts from zero, and that failed to write the transfer record before it had re-verified anything.
No data was lost: in a push of 8 MB with 3.12 MB durable, the receiver fetched 4.89 MB once space was free.

| Option | Outcome |
| --- | --- |
| Do not rewrite an unchanged record | Not built. The offset would still fall at each retry, and each would re-read the data |
| Always show the highest offset | Not built. If an operator deletes the staged files and space is still short, it would stay too high |
| Show the earlier offset until re-verification passes it, finds damage or fails | Chosen. Claims still need re-verified bytes. With space for the record but not for the data, the offset can be too low |

A review showed that the chosen option also stayed too high if the log was deleted and the disk filled again, because no retry got as far
as re-verification. A retry now reports the end of the frame file even if it fails. It also compares the change times of the content files.
