# A failed write of a roster is ignored, and a later sender waits for that roster

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** No member could supply the roster after a restart.
- **Cause:** A roster was written once, when it was fetched.
- **Fix:** Each save of a record rewrites its missing or damaged rosters, and fails if it cannot.
- **Cost:** Each save reads those files.
- **Test:** `tests/process/test_decision_recovery.py::test_member_stores_a_missing_roster_with_its_next_record`. The test fails on 0.3.0 and passes
  now. The reproduction was rerun once, and passed.
