# The packaged unit's retry undoes a later `rollback` if its first attempt failed during the scan

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** The nightly push exits with 1 because a directory of its source cannot be listed, and the unit keeps restarting it. The
  operator rolls back. Once the mount returns, the retry exits with 0 and replaces the restored version on every member.
- **Cause:** `SendRun::start_session` stores the first attempt, and runs only after `create_input` has scanned the source. An attempt that
  fails, times out or is killed before then leaves no record.
- **Fix:** With `--version`, the first attempt is recorded before the input is opened, and also if the roster's names
  cannot be resolved.
- **Cost:** None
- **Test:** `tests/process/test_retry_after_failed_scan.py::test_retry_after_a_failed_scan_does_not_undo_a_later_rollback`. It passes if
  the first attempt is killed after its scan.
