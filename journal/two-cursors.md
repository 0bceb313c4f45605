# Storing frames beyond a gap

## Problem

A receiver stored frames only in log order. One that started late, restarted or fell a window behind had to discard the
group's packets and fetch every later byte by unicast. A pause of 1.6 s cost up to 13 s (roofline.md).

## Decision

`CursorList` derives its cursors from the window's range sets after every change, instead of following events: one at the
first unverified byte, one at the first unstored byte, one at the end of the live range, and one at the first stored
range beyond a gap that awaits re-verification. This replaced the special second verifier for restarts. Cursors that meet
need no merge: the lower one reaches verified bytes and is removed.

All but the first offset may be false, because they come from an unsigned field or from stored headers that are not yet
verified. A header's signature covers its offset, so the first one confirms the cursor or rejects it.

## The commit of frames beyond the gap

A commit extends the checksum with each header's chunk digests. These options were compared by calculation.

| Option | Memory for 1 TB | Work when 40 GB meet |
| --- | --- | --- |
| Keep the headers in RAM | 2.3 GB | None |
| Read them back and verify their signatures | None | 92 MB of reads, and 2.3 to 5 s |
| Read them back and compare one SHA-256 per 256 KiB of headers. Kept | About 3 MB | 92 MB of reads, and 0.07 s of hashing |

The frame index was a sorted vector, in which each back-filled frame moved all later entries: 32 MB per frame at 1 TB. It
is now a tree, at 80 instead of 32 bytes per frame.

## Mistakes

- Bytes cannot be dropped when the live cursor moves, because a write job may still be reading them while new packets
  overwrite them. The cursor stops starting jobs, and the bytes are dropped after its last one.
- A cursor follows headers past an incomplete frame, so the new live offset is often among its own frames. It is then
  replaced by two. The first version tested the live range's begin instead of its end, and replaced the cursor forever if
  that range was already stored. The randomized test found it.

## Serving one stripe from disk

A receiver reads exactly the requested runs and hashes nothing. The sender read and hashed whole blocks of 1 MiB, which
is eight times the bytes for one stripe. It now does so only while more than half of the preceding block was requested,
and otherwise reads the chunks that overlap the run.
