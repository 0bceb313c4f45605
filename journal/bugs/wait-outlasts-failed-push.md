# `wait --version` continues until its timeout after its push has failed by `--deadline` or `--max-ejected`

- **Status:** open
- **Found by:** the clients tester, a model
- **Symptom:** Members show `lost_contact`, and `wait` without `--timeout` never ends.
- **Cause:** A sender announces only a cancellation, and no other failure.
- **Fix:** Not tried yet. It needs a signed announcement of the failure that, unlike a cancellation, leaves the push
  resumable.
- **Cost:** None
- **Test:** `tests/process/test_wait_outcomes.py::test_wait_fails_after_its_push_has_failed`, an expected failure.
