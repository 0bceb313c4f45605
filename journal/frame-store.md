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

    incomplete -> seed check -> look-up -> copy -> hash -> write -> stored -> committed, in log order

Each queue is ordered by offset. A stage has a fixed number of jobs, so its batches grow with its queue.
Stored frames are served at once. Only commits, syncs and claims follow log order.

**One pool per replica** holds incomplete frames, frames in jobs and the serving cache. Blocks are recycled, and return to the
kernel only when the replica is idle. A full pool first evicts cached blocks, and then refuses bytes before they are copied.
The frames at the first missing offset are always admitted, so the pool cannot deadlock.

**The `Replica` interface:**

| Member | Meaning |
| --- | --- |
| `set_buffer_capacity(size)` | The pool's size. The live and the back-fill window together must fit it. 96 MiB unless rate x base round-trip time needs more |
| `get_stored()` | Bytes that need no RAM. A window covers its size in bytes that are neither stored nor skipped |
| `write()` | Returns the bytes that it took. Refused bytes stay missing |
| `set_live_cursor()` | As before. A move drops only incomplete frames |
| `ReplicaStatus::backlog_size` | Buffered bytes of complete frames that await hashing or writing. Excludes holes, and reused or re-verified bytes |
| `consumed_end`, `live_range`, `durable_end` | As before |
