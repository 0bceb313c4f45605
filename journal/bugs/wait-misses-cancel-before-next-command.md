# `wait --version` never exits if its push is cancelled and a `rollback` or `send` follows within 2 s

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** After `cancel` and an immediate `rollback`, a job that waits for the cancelled version keeps waiting.
- **Cause:** `wait_for_dataset` exits only after the state has been `failed` for 2 s, and looks only at the latest transfer. The next transfer erases the cancellation.
- **Fix:** The receiver stores a `cancelled` file beside the label until that label is announced again, and `wait` reads it.
- **Cost:** One empty file for each cancelled label.
- **Test:** `tests/process/test_operator_requests.py::test_wait_fails_for_a_cancelled_push_that_a_rollback_has_replaced`. It passes without the rollback. It pauses `wait` to be deterministic; the bug also showed without the pause.
