# After one failed write, `--end-previous` exits with 0 without starting the new stream

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** The previous stream was ended twice.
- **Cause:** Its outcome was not stored, so the second run selected it again.
- **Fix:** The command then fails with exit code 1, which the unit retries.
- **Cost:** None
- **Test:** `tests/process/test_stream_ends.py::test_command_fails_if_it_cannot_record_the_previous_end`
