# After a resume from a backup has forked a stream, a take-over can import the unconfirmed branch and abandon confirmed bytes

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** Two of five members held one unconfirmed byte of a lost sender. A sender from a backup confirmed six other bytes with the other three.
  With two of those down, `--take-over` continued at offset 3 instead of 8, although the member that answered had the longer, confirmed branch.
  With three members and one down, it took the unconfirmed branch if that was longer.
- **Cause:** `TakeOverSession::switch_branch` ranks branches by their answering members, who are not the roster's majority. Its tie-breaker is the
  stored release point, which a member raises only with its next frame.
- **Fix:** A take-over that finds two branches fails if the one with fewer members could reach half of the roster with the absent members.
- **Cost:** It must be repeated once they answer, or with a forced roster.
- **Test:** `tests/process/test_minority_stream_holders.py::test_take_over_keeps_the_confirmed_branch` was an expected failure, and now passes.
