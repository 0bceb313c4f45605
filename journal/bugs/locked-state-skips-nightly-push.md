# A manual command that holds the state's lock at 02:00 ends that night's push

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The unit exited with 2 and was not restarted.
- **Cause:** A held lock was a usage error.
- **Fix:** It has exit code 1.
- **Cost:** None
- **Test:** `tests/process/test_input_errors.py::test_locked_state_is_a_failure_and_not_a_usage_error`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
