# Finding reusable chunks in bounded memory

## Problem

1 TB has 61 million chunks. A receiver's index stopped at 4 million, while the sender's took 8 bytes for each and had no
limit, so beyond 64 GiB the sender skipped chunks that members then fetched as repairs.

## Options

| Option | Result |
| --- | --- |
| Every chunk in RAM | 1 GB on each receiver for 1 TB (calculated) |
| A hash table on disk | Not built: a random read for each chunk, and 1 GB written on a night without changes |
| Index the chunks whose digest ends in five zero bits | Not built: 13% of frames of 64 chunks would have none (calculated) |
| Index every Nth chunk, and look up every chunk (chosen) | Any run of N old chunks has an entry. It leads to the stored header, and that and its two neighbours supply the rest |

N is 1 until the table of 32 MiB is full, at 48 GiB, and then doubles as needed. The sender and the receivers use the
same class, so they find nearly the same chunks.

## Measurement

A throwaway program indexed synthetic headers of 64 chunks, and looked up 30,000 shifted frames in which 2% of the chunks
were new. The figures are the unchanged chunks that were not found, which the sender then sends.

| Base | Peak RSS | Edits of 1 chunk | Edits of 64 | Edits of 1,000 | Headers read per frame |
| --- | --- | --- | --- | --- | --- |
| 40 GB | 51 MiB | 0 | 0 | 0 | 2 |
| 200 GB | 98 MiB | 0 | 0.002% | 0 | 3 |
| 1 TB | 98 MiB | 0.05% | 0.17% | 0.01% | 3 |

The peak is that of rebuilding the table. Beyond 48 GiB, an isolated repetition shorter than N chunks may be missed. No
real push of 1 TB was run.
