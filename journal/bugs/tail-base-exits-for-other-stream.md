# `tail --base` exits with 3 for an ejection from the previous stream

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The next stream was delivered, and nobody read it.
- **Cause:** The reader took the status of whichever stream had the name.
- **Fix:** Before its stream begins, it ignores the status of another base.
- **Cost:** None
- **Test:** `tests/process/test_tail_failures.py::test_ejection_from_the_previous_stream_does_not_end_the_wait_for_the_next`
  Both reproductions ran as copies whose set-up accepts exit code 3, which `--end-previous` now has after an ejection.
