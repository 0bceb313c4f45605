# Chunk boundaries and size

## Problem

With 2% of a dataset changed, at most 4% of its size should be sent, headers included. A receiver reuses whole chunks, so
each edit costs its own bytes plus the rest of the chunks that it touches, and each chunk costs 36 header bytes on every
push.

## Experiment

A throwaway program built 1 GB of random data in files of log-normal size (median 64 KiB, sigma 2.8; 227 to 428 files).
It changed 2% of the bytes by overwrites, insertions and appends in turn, choosing files in proportion to their size. Edit
sizes were log-normal with sigma 1.5. It counted new chunks and all headers with the production chunker. Renames cost
nothing in any variant, because chunks never span files. The ranges cover three seeds.

| Chunks | Headers | Sent: 101 to 145 edits, median 64 KiB | Sent: 1,433 to 1,739 edits, median 4 KiB |
| --- | --- | --- | --- |
| Fixed, 32 KiB | 0.12% | 62-74% | 89-91% |
| Gear hash, 8 KiB average | 0.45% | 2.51-2.55% | 3.5-3.8% |
| Gear hash, 16 KiB | 0.23% | 2.36-2.44% | 4.4-4.8% |
| Gear hash, 32 KiB | 0.12% | 2.45-2.59% | 6.2-7.1% |
| Gear hash, 64 KiB | 0.06% | 2.68-2.98% | 10.1-11.6% |
| Gear hash, 128 KiB | 0.04% | 3.44-3.81% | 16.9-19.7% |

Fixed blocks fail because one insertion shifts the rest of a large file.

## Decision

16 KiB. The first guess, 32 KiB, was worse in both workloads. 16 KiB **misses the 4% target when the change consists of
many small edits**. 8 KiB meets it there, but adds another 0.22% to every push of new data, whose goal leaves about 2%
above packet framing, and doubles the chunk indexes: at the sender, 40 MB instead of 20 MB for 40 GB (calculated).
