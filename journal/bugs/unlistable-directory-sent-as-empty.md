# A directory whose listing fails with ENOENT is published as empty

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** A version lacked that directory's files, with exit code 0.
- **Cause:** The scanner used the listing for state directories, which may be missing.
- **Fix:** The scanner uses `list_existing_directory`. ENOENT below the root has exit code 1.
- **Cost:** None
- **Test:** `tests/process/test_input_errors.py::test_directory_whose_listing_fails_with_enoent_fails_the_send`, which fails on
  0.3.0. The tester's reproduction passed three times, and its control once.
