# A sender without state

## Problem

The sender's state held the only record of the previous version's size and chunks, and of the logs that a rollback
needs. A second host sent everything again, could not roll back, and could not notice that a source had shrunk. A state
that another host's push had made stale was as bad: it skipped chunks that the members no longer had.

## Options

| Option | Result |
| --- | --- |
| Report sizes through the tree | Not built. It hears from everybody, but only after the announcement has displaced the current transfer, and it cannot carry 92 MB of headers |
| Join the old transfer as a member | Not built. The log interleaves headers with content, and only the current transfer is served |
| Adopt the interrupted transfer's id | Not built. A member outside the sample may hold a later frame, so a changed source could get two signed frames at one offset |
| Ask a sample, copy one member's frame file, and start a new transfer (chosen) | An interrupted push is one more base for reuse, and a copied log is one more stored transfer. No new safety argument is needed |

The sender asks before every push, because it cannot know that its state is stale. That costs one round trip while most
of the sample answers alike, and up to 250 ms otherwise.

## Trust

The answers are unsigned. A wrong header only makes members fetch a chunk that was skipped. File digests and rollbacks
use a log only if its signed trailer has the checksum of the copied manifest and headers, which takes a few signature
checks instead of 40,000 for 40 GB. Which log a label names, and the previous size, need agreement within the sample.

## Weaknesses

- The copy has a fixed window of 140 kB, so it reaches 28 Mbit/s from a member 40 ms away (calculated). The sender picks
  the holder that answered first.
- Members with a shorter unfinished prefix than the sample's median fetch the difference as repairs.
- The simulator does not run this exchange; unit tests and `tests/process/test_lost_sender.py` do.
