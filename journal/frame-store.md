# The receiver's frame store

## Problem

A lab host that was briefly short of CPU grew from 60 to 590 MB per receiver, and stored almost nothing for 15 s.

- Each cursor stored its frames in log order, so one lost packet kept all later frames of its window in RAM.
- Each cursor had a window of its own, whose size followed the round-trip time, which the overload itself inflated.
- Every stage rescanned up to 1,024 frames after each completion.

## Design

**One frame table, no cursors.** `FrameTable` holds every frame whose header is verified and which is not yet stored.
A header is expected at the end of each verified frame. Other offsets are hints, which a signature confirms: the live
cursor, the start of a stored range, and a header that a scan finds behind a lost one (a header names its own offset).

**One ready queue per stage.** A frame is in one stage. It is routed again only when its own bytes change or its job ends:

    incomplete -> hash -> write -> stored -> committed, in log order

Frames with skipped chunks first had three more stages here. They now go to the [`ChunkReuser`](invisible-reuse.md).

Each queue is ordered by offset. A stage has a fixed number of jobs, so its batches grow with its queue.
Stored frames are served at once. Only commits, syncs and claims follow log order.

**One pool per replica** holds incomplete frames, frames in jobs and the serving cache. Blocks are recycled, and return to the
kernel only when the replica is idle. A full pool first evicts cached blocks, and then refuses bytes before they are copied.
The frames at the first missing offset are always admitted, so the pool cannot deadlock.

**The `Replica` interface:**

| Member | Meaning |
| --- | --- |
| `set_buffer_capacity(size)` | The pool's size. The live and the back-fill window together must fit it. 112 MiB unless rate x round-trip time (at most 150 ms) needs more |
| `get_stored()` | Bytes that need no RAM. A window covers its size in bytes that are neither stored nor skipped |
| `write()` | Returns the bytes that it took. Refused bytes stay missing |
| `set_live_cursor()` | As before. A move drops only incomplete frames |
| `ReplicaStatus::backlog_size` | Buffered bytes of complete frames that await hashing or writing. Excludes holes, and reused or re-verified bytes |
| `consumed_end`, `live_range`, `durable_end` | As before |

## Measurements

540 MB at a forced 600 Mbit/s, to a rack of ten receivers on one core. Other jobs loaded the machine. The first two rows
alternated on 12 CPUs. The other three ran at the same time on 4 CPUs each, and rotated between them.

| Store | Verdict (s) | The rack's CPU (s/GB) | Peak memory (MiB) | Copies into the site |
| --- | --- | --- | --- | --- |
| 3522a35 | 26.7, 25.1, 20.3 | 4.7, 4.5, 3.7 | 341 to 357 | |
| Any order, scanning every byte behind a missing header | 35.1, 33.4, 33.7 | 6.2, 6.0, 6.0 | 118 to 125 | |
| The old store, shortly before this change | 27.6, 28.0, 31.4 | 5.1, 5.0, 5.6 | 257 to 342 | 1.36 to 1.41 |
| Any order, scanning with `memchr` and only under memory pressure. Kept | 24.6, 24.3, 24.8 | 4.4, 4.4, 4.5 | 115 to 118 | 1.32 to 1.63 |
| The same, but stored frames count towards the window | 22.0, 26.3, 24.5 | 4.1, 4.7, 4.5 | 115 to 132 | 1.40 to 1.53 |

## Mistakes, and what remains

- The header scan was estimated at 0.04 s/GB, and took 15% of the rack's core. Its stripes are probably far apart, so that
  most bytes arrive before the preceding header.
- The rack changed parents 2.3 times as often as with the old store (one run, before the scan was fixed). A parent is unfit
  when it trails by a third of the window, which fell from 140 to 84 MiB; that is the likely cause.
- `count_ranges_below` fell from 17% to 7% of that core. `RangeSet` is still a vector.
