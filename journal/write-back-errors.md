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
| Keep read-only descriptors for 32 files, and use `syncfs` on an early descriptor above that | Chosen |

`syncfs` is trusted on ext4, XFS, Btrfs and tmpfs from Linux 5.8. Elsewhere, as on overlayfs, whose superblock does not get
the errors, the writing thread syncs the kept files whenever there are more than 32.

Before it re-verifies an unfinished copy, a restarted receiver syncs the files and evicts them from the page cache.

Stream spools at first only wrote such frames again. That was a wrong guess: on ext4 the second sync succeeded, and the range
still read as zeros after a remount. Their recovery now evicts the unsynced segments too.
