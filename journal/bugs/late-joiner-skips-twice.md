# A stream member that joins late can skip a second time if its first data is delayed, which enlarges its gap

- **Status:** open
- **Found by:** the streams fixer, a model
- **Symptom:** The scenario `stream-data-expired` failed once on an overloaded host. In the simulator, a member whose data comes 1.8 s after
  its skip skips again if it has missed heartbeats, or has itself held back the release point. The gap is reported, and no byte is wrong.
- **Cause:** `LateJoiner::poll` estimates how fast the neighbours trim from 300 ms of the release point's progress, which is zero in both
  cases.
- **Fix:** Not tried yet. Use the progress of the sender's sent end too, over at least two heartbeats.
- **Cost:** None
- **Test:** Both tests of `tests/unit/sim/late_join_test.cpp`, which are expected failures.
