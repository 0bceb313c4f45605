# A damaged current version is not repaired during an unfinished push whose sender is silent

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** The gate stayed closed until a `rollback` or the next delivery.
- **Cause:** A member opened its current version only if the latest transfer was cancelled.
- **Fix:** Without a sender, it also opens a current version that is marked as damaged. `wait` and `verify` make it look
  for that mark. While a sender is active, the repair still waits.
- **Cost:** None
- **Test:** `tests/process/test_self_repair.py::test_current_version_is_repaired_during_an_interrupted_push`. It fails
  with 0.3.0.
