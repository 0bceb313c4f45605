# Who may read and change a published version

Four tests on 0.1.0 showed the problems: a job of the receiver's user could write to a version, a 0640 file became readable by the
receiver's group, the gate ignored added files and directory modes, and `flock -x` by any user closed a gate or kept the receiver down.

## Groups and ACLs

| Option | Result |
| --- | --- |
| Give the group only what other users have | Safe, but a dataset for one group would be unreadable on every host |
| Carry numeric group ids | Not tried: ids differ between hosts, which leaks to another group |
| Carry group names for all entries | Not tried: every checksum changes, so no label of 0.1.0 could be sent again |
| Carry the name only where group and other bits differ | Chosen. Sources with 0644 and 0755 keep their checksums |

Without the group, other users must also lose what the group lacks: mode 0604 excludes a group, whose members would otherwise
count as others. An ACL's entries are intersected in the same way. Its mask appears as the group bits in `st_mode`, which is why
a 0600 file with one entry used to arrive as 0640.

The receiver tries `chown` on a private file to learn whether it may assign a group. Checking the user's groups would be
wrong for root in a user namespace. The result is stored in the snapshot, so a directory service that is down during a restart
cannot take access from running jobs. Versions of 0.1.0 keep their modes through the same rule.

## Read-only directories

Moving a directory to another parent needs write access to it. The version directory therefore loses its write bit just after
the rename and regains it just before it goes to the trash. Its ctime changes with each, so the gate lists it and compares its
mode. For other directories the recorded ctime shows added entries without a listing.

## Locks

Anyone who can open a file can take an exclusive `flock`. An exclusive `fcntl` lock needs a writable descriptor, which nobody
has for a directory, so a shared one on a directory always succeeds. Clean-up can then only test for it, which races with a new
hold. Each side therefore takes its own lock and then tests the other's: clean-up locks the record, and `wait` the directory.
A lock file of its own would be missing in a directory of 0.1.0 until the receiver restarts.

## Reading the disk

`POSIX_FADV_DONTNEED` before a read leaves the pages that a job has mapped, and evicts the ones that jobs need. Verification uses
`O_DIRECT`, and falls back to eviction only where the file system refuses it.

## Parents of the source

With `proj` at 0750 and `proj/ref` at 0755, `nobody` could read the copy but not the source. So could anybody for a `--copy-links`
referent in a 0700 directory. The search permission of each canonical ancestor is now intersected into the root's mode, or into the
referent's. Ancestors that the link shares are skipped: the copy's own directories enforce them, and a second intersection
would needlessly drop a file's other group. A random test of 20 trees and 10 group memberships compares `test -r` on both sides; 0.2.0 fails it.

The checksum covers modes, so an unchanged source under a private parent no longer matched the label that 0.2.0 had stored.

| Option | Result |
| --- | --- |
| Refuse such a label | Safe, but every interrupted push from a home directory would need a new label after the upgrade |
| Accept whichever manifest the label has | Not built: an operator who interrupts a push, restricts the parent and repeats the command would still publish the wide modes |
| The same, only for records without `has_current_access_rules` | Chosen. It also resumes a 0750 source of 0.1.0, whose manifest had no group names |

## Lists of exclusions

Concatenating the lists leaks in either order, because the first match decides: `+ */` on the command line would override the file's
`/secret/`, and the file's `+ *.fa` would override `--exclude secret.fa`. Each list therefore decides alone, and any exclusion wins.
`--only` is still replaced, since a union would send to more hosts.
