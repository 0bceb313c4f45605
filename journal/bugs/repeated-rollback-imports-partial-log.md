# A sender without state refuses to repeat an interrupted `rollback` while most members still fetch the version

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** Two of nine members keep v1, and the sender is lost during the rollback. The same command with an empty state directory exits with 2:
  "no member that was asked has an intact copy".
- **Cause:** `find_kept_logs` reports a label's log as published if its record exists, which outlives the deleted version, so a fetching member
  reports its partial frame file. `KeptLogSurvey::find_common_log` selects the median size, and the sender imports no other log if that one is invalid.
- **Fix:** Not tried yet. Report only installed logs, and import from the next holder if a log has no valid trailer.
- **Cost:** None
- **Test:** `tests/process/test_interrupted_rollback.py::test_sender_without_state_finishes_an_interrupted_rollback`. It passes without the interrupted run.
