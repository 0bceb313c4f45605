# `cancel` exits with 0, and absent or restarted members then publish the version

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** Members published a cancelled push, or completed a cancelled rollback after a restart.
- **Cause:** `cancel` replied at once, and the record had no cancellations.
- **Fix:** The record keeps the latest 16. `cancel` succeeds once members have stored it, and fails after 8 s otherwise; the next command then passes
  it on. A member without a sender refreshes its record before an unfinished run switches `current`.
- **Cost:** A new field in the record. `cancel` can take 8 s.
- **Test:** `tests/process/test_command_order.py::test_cancel_fails_if_nobody_stores_it_and_the_next_command_passes_it_on` and
  `test_restarted_member_does_not_complete_a_cancelled_rollback`. The test fails on 0.3.0 and passes now. The reproduction was rerun once, and passed.
