# Re-hashing each byte once, and every week

## Problem

Release 0.4.0 re-hashed each kept version after a restart, although versions share almost all of their files. After a reboot, every
waiting job whose timeout ended hashed its version too. And nothing read a version again while a receiver ran, so a rotted byte stayed
until an operator ran `verify`.

Both figures come from scripts on two loaded cores, with the data on a tmpfs, old and new alternately. `tests/process/test_audits.py` has the same cases
on ext4 and XFS.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| Restart with five versions of 1 GB: bytes read / bytes stored | 4.65, 4.65, 4.65 (4.7 to 5.2 CPU s) | 1.02, 1.02, 1.02 (1.1 to 1.3 CPU s) |
| Reboot with 16 jobs and 2 GB: bytes read / size | 17.1 in 13.4, 11.9, 14.2 s | 1.01 in 1.7, 1.7, 2.1 s |

Each row is the gain of one change, because the first has no jobs and the second has one version.

## Shared storage

A set of inode numbers is not enough. Two versions can expect different bytes in one inode, after a failed repair, and on XFS they share
blocks but no inodes. A fingerprint therefore covers a segment's chunk digests and its storage: the inode and its ctime for a hard link, and the physical extents
for a reflink. A segment is a file, or 16 MiB of one, so that a large reflinked file that was appended to is still shared. One that was changed
everywhere is read once for each version. A finer set would grow with the chunks.

The current version is hashed by its replica, which has to verify signatures before it serves anything. The auditor adopts that result if the snapshot is still
unchanged, and postpones the older versions until then. A replica can wait forever for a damaged file, so the postponement ends once it has verified nothing for 30 s.

## Waiting jobs

| Option | Outcome |
| --- | --- |
| Honour `--timeout`, and fail during the receiver's re-hash | Rejected: 0.4.0 documents that such a job succeeds, and a failing Slurm prolog drains the node |
| Wait for the receiver for as long as it reports a re-hash | Chosen while a receiver runs |
| Let a job write `boot-id` | Rejected: most jobs cannot write there |
| One lock and result for all users | Rejected: any user could block the others, or open their gates |
| One private lock and result for each user, in `/dev/shm` | Chosen otherwise. A heartbeat covers a holder that was suspended |

## The periodic audit

It is separate from `VersionAuditor`, whose passes are sequential: a pass of nine hours would have delayed the repair that a job waits for. It only marks a
version, as `verify` does, and the existing paths repair it.

A stored time of the last audit would align a fleet that was installed or restarted together. The times are instead a function of the member's name and the
wall clock, so nothing has to be stored. A time that passes while the receiver is down needs no catching up, because the start re-hashes everything.

The idle I/O class has no effect under the `none` scheduler, which NVMe and cloud disks use. So the audit also pauses for three times as long as each step took.
Its effect on a job's latency was not measured.
