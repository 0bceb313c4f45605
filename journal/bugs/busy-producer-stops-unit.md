# If a stream's producer is being rewritten when the sender starts, the sender exits with 2 and its unit does not retry

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** `stream` failed with "Text file busy" and exit code 2.
- **Cause:** `spawn_process` reported every error as a usage error, also `ETXTBSY`, `EIO`, `EAGAIN` and `ENOMEM`.
- **Fix:** Only a wrong path, a missing permission or an invalid executable is a usage error.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_producer_that_is_being_written_has_exit_code_1`. It fails without
  the fix, and passed ten times with it.
