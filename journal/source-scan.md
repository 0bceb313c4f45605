# Sources with many files, or with slow requests

## Problem

The scan made eleven system calls for each file on one thread, twice for each push, and a block's files were read one by one. With 1 ms for each
request a push took 2.5 times as long as `tar`. 1,997,000 files took 48 s to the first byte and 2.8 GB of memory.

## Options for the scan

| Option | Result |
| --- | --- |
| Fewer requests: omit the check for writers | Not built. It is what detects a write through a mapping ([source-changes.md](source-changes.md)) |
| A thread for each subtree | Not built. One large directory stays serial, and the results need a merge in memory |
| Level by level | Not built. It holds a record for every entry of a level |
| Inspect the next 16,384 known entries of the depth-first order together, and pass on the finished prefix (chosen) | Bounded memory in any shape of tree. Entries and errors appear in the order of the serial scan |

The 32 threads do not depend on the cores, because they mostly wait. A block of many files is read in slices of 32 files on up to 8 threads.

## Memory

| Copy | Now |
| --- | --- |
| The second scan built a second manifest | It compares each entry as it arrives |
| The layout hash copied the manifest to clear its times, and the restoring of directory times copied it twice | An encoding without times; times are assigned in place |
| The report was one JSON document | Files are formatted one at a time, after the source is destroyed |
| The trailer and the summary had 32 bytes for each file | [Omitted](file-digests.md) |

## Results

Alternately, on 2 vCPUs of a machine with a load average near 100. The changes were measured together.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| 3,000 files of 10 kB behind FUSE, 1 ms for each request: the push over `tar` | 2.50, 2.49, 2.64 | 0.16, 0.22, 0.23 |
| 200,000 files on tmpfs (`bench.source --case many-files`, two runs): first data | 3.2, 2.8 s | 2.1, 1.8 s |
| The sender's memory: new; unchanged | 488, 518; 618, 620 MB | 246, 234; 264, 270 MB |
| The sender's CPU time: new; unchanged | 13.0, 11.8; 11.7, 10.7 s | 13.2, 13.4; 12.3, 12.1 s |

**The threads cost up to 13% more CPU time.** On tmpfs every small file is still read twice, because nothing there shows a write through a mapping.

1,997,000 files of 2 kB on ext4, which were hard links to 1,000 inodes, on 12 vCPUs, two runs: the first data left after 6.7 and 5.3 s.
The peak memory was 1,170 MB in the first, and 905 MB once the source was destroyed before the report is formatted.
Their paths have 12 bytes; each path of more than 15 takes two heap blocks as well. On 2 busy vCPUs, the first data took 23 s.
