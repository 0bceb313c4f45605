# After a key rotation, `rollback` fails as `data_expired` although every member keeps the version

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** It failed if another host had sent the label again.
- **Cause:** The members' log could not be verified without the old key, so the sender announced its own, which nobody had.
- **Fix:** The import also accepts the keys with which the state directory has signed that label.
- **Cost:** None
- **Test:** `tests/process/test_key_rotation.py::test_rollback_accepts_the_log_that_another_host_signed_with_the_old_key`, which
  fails on 0.3.0. The tester's reproduction passed three times, and its control once.
