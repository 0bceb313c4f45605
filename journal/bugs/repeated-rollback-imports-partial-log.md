# A sender without state refuses to repeat an interrupted `rollback` while most members still fetch the version

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** Two of nine members keep v1, and the sender is lost during the rollback. The same command with an empty state directory exits with 2:
  "no member that was asked has an intact copy".
- **Cause:** `find_kept_logs` reports a label's log as published if its record exists, which outlives the deleted version, so a fetching member
  reports its partial frame file. `KeptLogSurvey::find_common_log` selects the median size, and the sender imports no other log if that one is invalid.
- **Fix:** A member reports a frame file only once its version is installed. The survey for a label waits for such a
  holder, and the sender imports from the next holder if a log is invalid.
- **Cost:** Without state, a rollback to a version that no running member keeps waits up to `--eject-after` for the
  absent ones.
- **Test:** `tests/process/test_interrupted_rollback.py::test_sender_without_state_finishes_an_interrupted_rollback`. It passes without the interrupted run.
  `test_sender_without_state_imports_the_log_from_an_intact_copy` covers damaged frame files.
