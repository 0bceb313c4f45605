# A stream stops for good if its sender resumes from a backup while the members hold its lost frames beyond a gap

- **Status:** open
- **Found by:** the fault finder, a model
- **Symptom:** Every member lacked some bytes just after the backup, and had received later frames. The restored sender resumed, and no
  member confirmed more within 180 s. Nobody was ejected, and the sender reported no fork.
- **Cause:** Not established. The members report only their contiguous ends, so the sender resumes without a fence and signs other frames at
  the offsets of those that they hold.
- **Fix:** Not tried yet. The members could drop all frames beyond a gap when another run begins, or report their highest offset to the
  resume check.
- **Cost:** None
- **Test:** `StreamFault.RestoredSenderCompletesMembersThatHoldItsLostFramesBeyondAGap` in `tests/unit/sim/stream_fault_test.cpp`, an
  expected failure. The bug was shown only in the simulator.
