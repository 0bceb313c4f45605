# `wait --version` on an ejected member never ends after `cancel`

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The status stayed `ejected`, and `wait` expected the member to catch up.
- **Cause:** The ejection ranked above the cancellation.
- **Fix:** For a dataset, the cancellation ranks first.
- **Cost:** None
- **Test:** `tests/process/test_wait_outcomes.py::test_wait_on_an_ejected_member_fails_after_a_cancellation`. It fails
  with 0.3.0.
