# A member that missed a stream's take-over can output its abandoned bytes if the next stream has yet another sender

- **Status:** open
- **Found by:** the streams fixer, a model
- **Symptom:** `tail` prints the old sender's unconfirmed bytes, and then exits with 1 for a replaced stream, without the offset of the take-over.
- **Cause:** A sender [announces the take-overs of one earlier stream](missed-take-over-is-never-reported.md), from its own history. It has none in a
  new state directory, and omits them once its own stream is taken over.
- **Fix:** The announcement was tried, and covers a sender that keeps its state. Not tried yet: let a returning member ask its neighbours for the
  take-overs of each unfinished stream that it holds.
- **Cost:** None
- **Test:** `tests/process/test_missed_take_over.py::test_reader_learns_of_a_take_over_that_its_member_missed`, with a third state directory.
