# A stream stops for good if its sender resumes from a backup while the members hold its lost frames beyond a gap

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** Every member lacked some bytes just after the backup, and had received later frames. The restored sender resumed, and no
  member confirmed more within 180 s. Nobody was ejected, and the sender reported no fork.
- **Cause:** The members report only their contiguous ends, so the sender resumes without a fence and signs other frames at the offsets of those
  that they hold in RAM or beyond the gap. The members never fetched those offsets again.
- **Fix:** When another run of a stream's sender begins, a member that holds unwritten bytes reopens its spool, which drops them. A roster reload is no new run.
- **Cost:** After a sender's restart, such a member re-verifies up to 512 MiB and its unreleased frames, and fetches the dropped bytes again.
- **Test:** `StreamFault.RestoredSenderCompletesMembersThatHoldItsLostFramesBeyondAGap` in `tests/unit/sim/stream_fault_test.cpp` fails without the
  fix. The fault finder's seeds 10008497, 11001297 and 11002010 hung too, and pass. The bug was shown only in the simulator.
