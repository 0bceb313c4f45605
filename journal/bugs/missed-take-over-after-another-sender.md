# A member that missed a stream's take-over can output its abandoned bytes if the next stream has yet another sender

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** `tail` prints the old sender's unconfirmed bytes, and then exits with 1 for a replaced stream, without the offset of the take-over.
- **Cause:** A sender [announces the take-overs of one earlier stream](missed-take-over-is-never-reported.md), from its own history. It has none in a
  new state directory, and omits them once its own stream is taken over.
- **Fix:** The sender of a new stream or a take-over asks up to 64 members for the latest stream that was taken over, and announces it, also beside
  its own take-overs while both lists fit. No announcement can list all take-overs, so a member also compares the terms of its streams. If a term is
  unexplained, a reader of the replaced stream gets the stored bytes and then fails with the member's stored release point, which no take-over
  undercuts. A reader applies the current announcement itself, because the receiver updates the history only after it has stored that announcement.
- **Cost:** Two appended fields in a stream's history. A take-over takes up to 0.5 s longer if a member is silent. An interrupted take-over that is
  followed by a new stream also leaves an unexplained term. Withholding the unreleased bytes was rejected, because they may be confirmed.
- **Test:** The three tests of `tests/process/test_missed_take_over.py` fail without the fix, and passed ten times.
