# Faults of unusual and full disks

Each fault was reproduced on 0.2.0 by a test in `test_data_disks.py`, `test_published_access.py` or `test_shared_storage.py`.

## Direct I/O that is buffered

With `data=journal`, ext4 accepts `O_DIRECT` and reads the page cache (`ext4_dio_alignment`), so `verify` passed a corrupt disk.
Btrfs's source has such a fallback for compressed extents, but a test of it passed on 0.2.0 too and was dropped.

| Option | Result |
| --- | --- |
| Always evict | Not tried: each push would evict the hard-linked files that jobs are reading |
| Compare the thread's block input count after each read | Not tried: read-ahead and metadata count too |
| Evict unless `statx` reports a direct I/O alignment, or the file is on XFS | Chosen. ext4 before Linux 6.1 evicts needlessly. Mapped pages stay |

A file system that refuses `O_DIRECT` ejected its host. The probable cause was that the failed `open` raises `IN_CLOSE_WRITE`, which
looks like another writer. Setting the flag with `fcntl` ended the ejections.

## Inherited access

ACLs are removed wherever a mode carries the source's restrictions. Removing default ACLs from the data directory was not tried: the
operator may need them to let jobs reach the versions. The search for similar cases found that a repair created files as 0644 and
directories as 0755 inside a published version.

## Full disks

Clean-up ran only after a transfer had written its record and directories, and had to create `trash` first. It now runs before those
writes and needs no new inode. Deleting a transfer's own files on `ENOSPC` was not tried, because it must resume once space returns.
The first rule let only concluded transfers give way to another dataset. That failed: a push that ejects its only member never concludes.

## Holes

Carrying holes in the manifest was not tried, because checksums would depend on how the source is stored. The receiver allocates the file and
punches out runs of zeros. A 1 GiB file that occupies 10.035 MB at the source occupies 10.043 MB at the receiver.

The cost for 2 GB of random bytes through `write_uncached` on ext4, in alternating runs on a shared machine:

| Search for zeros | CPU seconds | Wall seconds |
| --- | --- | --- |
| None | 0.456, 0.454, 0.456 | 1.73, 1.96, 1.96 |
| Every block | 0.481, 0.493, 0.464 | 1.88, 2.13, 1.93 |
| None, second series | 0.430, 0.459, 0.433 | 1.76, 2.10, 1.78 |
| One sample for each 32 KiB first; chosen | 0.437, 0.439, 0.445 | 2.13, 1.79, 1.78 |
