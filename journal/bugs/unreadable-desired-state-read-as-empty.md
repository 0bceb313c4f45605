# An unreadable desired state is overwritten, which undoes a retirement

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** After one EIO at start-up, a member fetched a retired version.
- **Cause:** The error was read as no record.
- **Fix:** Up to five saves read the file again and merge it, before one replaces it. A member whose record is unreadable or damaged is unconfirmed.
  The commit of every push also rewrites a damaged record before the clean-up.
- **Cost:** None
- **Test:** `tests/process/test_decision_recovery.py::test_read_error_at_start_up_does_not_erase_a_retirement`. The test fails on 0.3.0 and passes
  now. The reproduction was rerun once, and passed.
