# One `send` or `revoke` as root in the service's state directory makes nightly pushes fail nine nights later

- **Status:** open
- **Found by:** the clients tester, a model
- **Symptom:** Pushes exit with "cannot remove .../transfers/ID/headers: Permission denied", and a later `revoke` stores no report.
- **Cause:** Nothing compared the directory's owner with the effective user, a failed clean-up failed the push, and a failure to store a
  binding skipped the report.
- **Fix:** Not tried yet. Refuse root in the state directory of another user.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_root_leaves_no_files_in_the_state_directory_of_another_user`.
