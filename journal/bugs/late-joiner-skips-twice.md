# A stream member that joins late can skip a second time if its first data is delayed, which enlarges its gap

- **Status:** open
- **Found by:** the streams fixer, a model
- **Symptom:** The scenario `stream-data-expired` failed once on an overloaded host. In the simulator, a member whose data comes 1.8 s after
  its skip skips again if it has missed heartbeats, or has itself held back the release point. The gap is reported, and no byte is wrong.
- **Cause:** `LateJoiner::poll` estimates how fast the neighbours trim from 300 ms of the release point's progress, which is zero in both
  cases.
- **Fix:** Tried and not adopted: a margin that waits for six of the sender's ticks, and also counts the progress of its sent end, fixed
  the case of missed heartbeats. Four of eight seeds of the other case still skipped twice, for a cause that is not diagnosed.
- **Cost:** None
- **Test:** Both tests of `tests/unit/sim/late_join_test.cpp`, which are expected failures.
