# `wait` gives up before its timeout while the receiver restarts, or retries a storage error

- **Status:** fixed
- **Found by:** the clients and pushes testers, which are models
- **Symptom:** `wait` exited with 1 after 2 s, and the gate opened seconds later.
- **Cause:** Every state `failed` counted as final.
- **Fix:** The status says whether the receiver will retry, and `wait` then continues.
- **Cost:** One more field in the receiver's status. Without `--timeout`, `wait` lasts as long as the storage error.
- **Test:** `tests/process/test_wait_outcomes.py::test_wait_outlasts_a_restart_before_a_repair` and
  `test_wait_outlasts_a_storage_error_without_a_sender`. It fails with 0.3.0.
