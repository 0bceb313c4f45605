# `wait` fails for a user who cannot list the version directory

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** With a source of mode 0711, `wait` exited with "Permission denied".
- **Cause:** The hold opens the version directory for reading.
- **Fix:** Such a user holds only the label's lock, which protects the version from clean-up.
- **Cost:** None
- **Test:** `tests/process/test_wait_outcomes.py::test_user_who_cannot_list_the_version_directory_passes_the_gate`. It
  fails with 0.3.0.
