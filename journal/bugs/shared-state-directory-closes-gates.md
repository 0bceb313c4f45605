# A `--state-dir` that is also a `--data-dir` locks jobs out

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** `wait` failed with "Permission denied", and the host was ejected.
- **Cause:** Both use `datasets/NAME`, which the sender sets to mode 0700.
- **Fix:** The sender refuses a receiver's directory, and a new receiver a sender's. A name whose state is already there keeps
  working.
- **Cost:** None
- **Test:** `tests/process/test_ambiguous_options.py::test_state_directory_and_data_directory_must_differ`, which fails on 0.3.0.
  The tester's reproduction passed three times, and its control once.
