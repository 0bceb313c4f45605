# `failed_hooks` is 0 while a hook runs, so a hook that is killed on every run raises no alert

- **Status:** open
- **Found by:** the clients tester, a model
- **Symptom:** The metric is 1 only in the 10 s between runs, and `TreecastHookFailed` needs a minute.
- **Cause:** `HookQueue` had one record for both the latest failure and the running hook.
- **Fix:** Not tried yet. Keep the two apart.
- **Cost:** None
- **Test:** `tests/process/test_hook_failure_status.py::test_failure_is_shown_until_a_later_hook_has_succeeded`.
