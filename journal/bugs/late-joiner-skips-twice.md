# A stream member that joins late can skip a second time if its first data is delayed, which enlarges its gap

- **Status:** open
- **Found by:** the streams fixer, a model
- **Symptom:** The scenario `stream-data-expired` failed once on an overloaded host. In the simulator, a member whose data comes 1.8 s after
  its skip skips again if it has missed heartbeats, or has itself held back the release point. The gap is reported, and no byte is wrong.
- **Cause:** `LateJoiner::poll` estimates how fast the neighbours trim from 300 ms of the release point's progress, which is zero in both
  cases.
- **Fix:** Three margins were tried, and none is adopted. Awaiting six of the sender's ticks left the case of missed
  heartbeats. Also counting the progress of the sent end fixed that case, but four of eight seeds of the other still
  skipped twice: so short a sample gave margins of 0 to 104 kB where about 66 kB are needed. With twenty ticks, one seed
  remained, whose member had begun to fetch and was then overtaken by the trimming. The sent end also jumps with each
  burst, which would enlarge the gap of every late joiner. No estimate covers every delay, so a fix needs neighbours
  that keep the entry segment for the joiner. With [an archive](../stream-archives.md) that holds the bytes, a member does not skip at all.
- **Cost:** None
- **Test:** Both tests of `tests/unit/sim/late_join_test.cpp`, which are expected failures.
