# Detecting a source that changes during a send

## Problem

A process wrote to a source file through `mmap` during a send, and the receivers published a torn copy. The sender
compared each file's status change time, which the kernel updates when a write faults on a write-protected page. A page
that is already dirty takes further writes without a fault. A file added during the send was omitted as silently,
because only the scanned files were checked.

## Options

| Option | Result |
| --- | --- |
| Read everything twice | Right everywhere, but doubles the time of a night that only reads. Kept as the last resort |
| `fdatasync` each file | Not built: a device flush for each of 1,000,000 files, and a fresh 40 GB source would be written back before the first packet |
| `sync_file_range` each file | Write-protects the dirty pages without a flush. It does nothing on tmpfs, and does not reach the file below overlayfs |
| Hold a read lease | Blocks the writer, needs a descriptor for each file, and only the owner may take one |
| Take a read lease and release it at once | Shows whether anybody can write the file now. If nobody can, a later mapping starts write-protected |

The first guess, that write-back alone suffices, holds on ext4 but not on tmpfs. There even a mapping that is created,
read, written and closed within the send changes no time, because the read fault maps the page writable.

## Decision

The same check runs on each file before its first read and after its last:

| File system | Check | The file is read again if |
| --- | --- | --- |
| ext4, XFS, Btrfs | The lease; `sync_file_range` unless it is granted | The lease shows a writer, whose `write` may be in progress |
| tmpfs | The lease, and an inotify watch for a closed writer | Either fails or shows a writer, or the file is under 1 MiB |
| overlayfs | `fdatasync` | The file is under 1 MiB |
| Others | `sync_file_range` | Never |

The final check is a second run of the scanner, so it has the same exclusions and link rules as the first. It ignores the
times of directories, which an excluded temporary file changes. `tests/process/test_source_checks.py` covers ext4, tmpfs
and overlayfs; release 0.1.0 fails 10 of its 11 cases with a writing mapping.

## Hard links

`cp -al` during a send, or a receiver that links the files of the version being sent, sets the status change time and failed the send.
Ignoring that time when the link count changed too would miss a write beside the link, and still fail after `cp -al` and `rm -r`. A file
that differs only in that time is now read again and compared with its signed digests, as is any piece that enters its SHA-256 after the
change. The inode must still match, so that a path cannot be redirected to another file.

After an interruption, the source is compared with the stored headers. It then gets a new transfer under the same label: headers are
not synced, so members may hold frames that the state lacks. The cost is that a rewrite of bytes not yet read goes unnoticed if it
restores the size and the modification time. The version then holds the new bytes, and no member has seen the old ones.
