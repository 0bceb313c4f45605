# One `send` or `revoke` as root in the service's state directory makes nightly pushes fail nine nights later

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** Pushes exit with "cannot remove .../transfers/ID/headers: Permission denied", and a later `revoke` stores no report.
- **Cause:** Nothing compared the directory's owner with the effective user, a failed clean-up failed the push, and a failure to store a
  binding skipped the report.
- **Fix:** Root is refused with exit code 2 in a state directory that another user owns, unless the file system gives root's files to that
  user anyway. Clean-up leaves files that it may not remove, and `revoke` stores its report first.
- **Cost:** Root must use `runuser` for `send`, `stream`, `rollback`, `revoke` and `retire` in such a directory.
- **Test:** `tests/process/test_stored_verdicts.py::test_root_leaves_no_files_in_the_state_directory_of_another_user`.
  The reproduction and its control were rerun, and pass.
