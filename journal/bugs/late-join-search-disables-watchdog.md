# A stream's member never reads its spool again after a read has returned wrong bytes that no other node retains

- **Status:** fixed
- **Found by:** the simulator fixer, a model, while writing a test for the fix of the fault finder's seed 605
- **Symptom:** The member stayed below the release point, and the stream had no verdict, although the spool was intact.
- **Cause:** The fix for [a repeated wait](late-join-awaits-dead-neighbour-twice.md) restarted the timer of `CatchUpWatchdog` whenever a late
  join awaited a reply. A stalled member asks every second, so the timer never expired.
- **Fix:** Only a wait of at least 5 s restarts the timer.
- **Cost:** None
- **Test:** `Regression.MemberRecoversReleasedBytesBeforeTheVerdictAfterATransientlyCorruptRead` in `tests/unit/sim/regression_test.cpp`. It
  fails without this fix, and also without the watchdog's rule for the time before the verdict. The bug was shown only in the simulator.
