# Metadata that does not fit in memory

## The job gate

`wait` decoded the whole snapshot and the whole link journal, and tested the files on one thread. The journal is needed whenever a push or a clean-up has changed
links since the publication, which is the usual state.

It now reads the snapshot in batches and tests each on eight threads. It keeps only the entries whose ctime has moved, 32 bytes each, and then scans
the journal backwards until each has its latest record. `bench/many_files.py`, 1,997,000 files on a tmpfs, 12 cores, both binaries alternately on one data directory:

| `wait` | 0.4.0 | Now |
| --- | --- | --- |
| Without the journal | 8.2, 7.6 s; 259 MB | 1.42, 1.35 s; 21 MB |
| Every ctime has moved | 14.3, 14.7 s; 601 MB | 1.96, 1.84 s; 96 MB |

`inventory` uses the same test, and answered in 4.0 s while the receiver linked those files. The pushes took 92 s and, unchanged, 90 s, against 9.1 and 7.9 s for a tenth of the files.

A snapshot of self-contained blocks would have been simpler to stream. It was rejected because a job that still has the library or the binary of 0.4.0 would never have found the gate open. Mapping the file
was rejected because a read error would be a SIGBUS. The receiver's own `LinkJournal` still loads every interval, about 100 bytes for each file, while it changes links.

## The chunk index

A push that needs a moved chunk scanned the frame headers of up to five bases, 2.3 GB each at 1 TB, and decoded all their manifests.

| Option | Outcome |
| --- | --- |
| Scan only the files in which an older base differs | Not built: each needs a search in the frame file, which a disk of 10 ms makes slower than the scan, and a large changed file gains nothing |
| Store each version's table, and merge the tables in memory | Not built: versions sample different chunks, so the merged table would be four times as coarse |
| Store each version's table, and look chunks up in those files | Chosen |

A night thus scans only the version that has no index yet, and older ones cost a sequential read of at most 48 MB per TB and no heap. A manifest is decoded when a chunk is first copied from its version.
These sizes are computed; a unit test shows that the scan is omitted, and 1 TB was not run. `FrameIndex` still keeps 80 bytes for each frame of the running transfer, which is 80 MB at 1 TB.
