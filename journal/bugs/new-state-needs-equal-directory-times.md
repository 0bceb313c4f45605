# From a new state directory, a push cannot be resumed or promoted after a directory's time has changed

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** `send` failed with `version_conflict`: "only modification times differ".
- **Cause:** Only the first run's state directory had the manifest with the label's directory times.
- **Fix:** The sender takes them from the members' log of the label, published or not. If no member answers in time, see [the remaining
  case](promotion-before-members-refetches-canary.md).
- **Cost:** As for [the promotion](promotion-from-new-state-refetches-canary.md).
- **Test:** `tests/process/test_new_state_directory.py::test_label_continues_after_a_directory_time_has_changed` and
  `test_label_that_nobody_has_published_continues_after_a_directory_time_has_changed`, which fail without the fix.
