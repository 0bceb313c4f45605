# Removing an excluded directory fails the send

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** The send exited with 1 and named the excluded directory.
- **Cause:** A pattern that ends in a slash needs the entry's type, and the entry was gone.
- **Fix:** A missing entry that is excluded as either type is skipped.
- **Cost:** None
- **Test:** `tests/process/test_input_errors.py::test_excluded_directory_may_vanish_during_the_scan`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
