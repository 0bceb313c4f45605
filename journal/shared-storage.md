# Versions share storage

0.1.0 sent only the changed 2% of a 16 GB dataset, but each receiver wrote all 16 GB again, in 16 to 27 s.

## What to share, and when

| Option | Result |
| --- | --- |
| Link at publication, once a file is known to be unchanged | Not tried: claimed bytes would be missing from `staging` after a restart |
| `FICLONERANGE` for each reused run | Not tried: unaligned ends add extents every night, and ext4 needs another mechanism anyway |
| Link whole files when the manifest arrives, verify them in place, and write what differs | Chosen. Restarts need no new state, and sizes and times are only hints |

A wrong hint on ext4 costs a copy of the file before the first write. Content behind an insertion is rewritten on every file system.

## Hard links change the ctime that the gate compares

| Option | Result |
| --- | --- |
| Ignore the ctime of shared files | Not tried: a write that restores the modification time would pass |
| Rewrite the snapshots after linking | Not tried: gates close meanwhile, and stay closed after a crash |
| Let `wait` hash the files in doubt | Not tried: every job could read the whole dataset |
| Journal the ctime intervals in which only links changed | Chosen |

The next ctime is unknown, so a batch first announces an interval of 5 s and then narrows it. A crash leaves the wide interval.
The fault finder catches a missing sync of the journal in 2 of 1,500 seeds, and a write through a shared inode in 31.

## Wrong guesses

- `fallocate` over a whole reflinked file fails on a nearly full XFS, although the file has its blocks. Only the extension is allocated now.
- Sharing gains little time for tiny files. 50,000 unchanged files of 1 kB took 7 s on ext4 against 11 s with 0.1.0, and 4.6 s as
  new data, on a loaded machine. They wrote 67 to 101 MB against 247 to 269 MB.
- The disk and the hashing were expected to set the time. The event loop does; see below.

## Steps

16 GB with 2% of the files replaced, on XFS; reading the dataset takes 3.7 s. The first row is one run in another machine of the same type.

| State | Seconds |
| --- | --- |
| Sharing, with verification on a thread pool | 10.2 |
| Also headers on the heap, unchanged files hashed before their headers arrive, and a 128-fold window for skips | 6.8, 6.8, 7.0 |

The second row also includes the new rate control and data path, and its changes were not timed separately.

In these runs the receiver's event loop uses 99% of a core while its 16 pool threads use 2 cores together, even after the sender has finished.
In a profile of 8 GB on a loaded machine, with at most 1.2 GB of backlog, a quarter of its samples were in loops over that backlog:
`LogWindow::evict_cache` visited every block
after each write, each poll scans up to 1,024 frames several times, and the window's range sets hold one range for each frame.

A later profile on a loaded machine, with the disk image in memory, did not reproduce the saturation: the event loop used 0.7 s of CPU
in a 3.9 s push of 8 GB. Confining the pool to one core creates a backlog. Eviction then took 7 to 10% of the loop's samples, and takes
at most 0.5% now that a write no longer makes it visit the sparse blocks above the verified bytes. The time of the push did not change.
The frame scans and their range look-ups remain, at 16 to 20%; the limit of 1,024 frames bounds each scan.

## Local work counts as progress

300,000 unchanged files of 1 kB on ext4 take about 27 s on a loaded machine. `--eject-after 2s` does not affect that push, but
`--min-rate 10Mbit --rate-window 2s` made the healthy receiver fail it in three of three runs: a skipped byte counted when its skip arrived,
and linking and verifying it later counted for nothing. They count now, and two of two runs were delivered. A reused byte can therefore
count three times. Suspending the floor during local work was not tried, because a hung disk would never be ejected.

In that push the rate estimate stays at 2 Mbit/s while the receiver links. Counting skipped bytes as arrivals, at their weight in the window,
changed neither the estimate nor the time (28.4 s against 27.4 s, one run each), and was dropped.

## Finished datasets

500 of them took 13 to 18% of a core and 1,012 descriptors. Each loop turn polled every transfer, each transfer woke the loop for
an offer every 2 s, and the status was encoded ten times a second. Idle transfers now share ten polls a second, and published
sinks close their files: 0.24% over 100 s, and 13 descriptors. An absent host then learns of each dataset more slowly.
