# One member with a few unconfirmed bytes of another branch ends a stream that all others follow

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** After a restore of the state, the returning member made the sender fail. The next run started a new stream at offset 0, and deleted the
  spool.
- **Cause:** The first proven fork failed the sender and recorded the stream as cancelled.
- **Fix:** A minority is ejected as `version_conflict`. The sender fails once half of the roster is forked, and leaves its state unfinished. A claim
  at the release point is compared by its run ID too, so a forked member is not readmitted there.
- **Cost:** The operator must reset the ejected member.
- **Test:** `tests/process/test_stream_forks.py::test_fork_on_a_minority_ejects_it_and_keeps_the_stream`. It fails without the fix, and passed ten
  times.
