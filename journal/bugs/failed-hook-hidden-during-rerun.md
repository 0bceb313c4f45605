# `failed_hooks` is 0 while a hook runs, so a hook that is killed on every run raises no alert

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** The metric is 1 only in the 10 s between runs, and `TreecastHookFailed` needs a minute.
- **Cause:** `HookQueue` had one record for both the latest failure and the running hook.
- **Fix:** While a hook runs, the failure of the previous one is shown.
- **Cost:** A hook that a restart of the receiver interrupted counts as failed until its rerun succeeds.
- **Test:** `tests/process/test_hook_failure_status.py::test_failure_is_shown_until_a_later_hook_has_succeeded`.
  The reproduction and its control were rerun, and pass.
