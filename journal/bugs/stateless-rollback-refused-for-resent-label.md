# `rollback` without state says that nobody has a copy, although all do

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** It exited with 2.
- **Cause:** The survey needed a majority for one transfer of the label.
- **Fix:** For a named label it takes the largest group. The vote still checks the checksum.
- **Cost:** None
- **Test:** `tests/process/test_decision_recovery.py::test_rollback_without_state_restores_a_label_of_several_transfers`. The test fails on 0.3.0 and
  passes now. The reproduction was rerun once, and passed.
