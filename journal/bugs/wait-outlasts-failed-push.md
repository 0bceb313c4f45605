# `wait --version` continues until its timeout after its push has failed by `--deadline` or `--max-ejected`

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** Members show `lost_contact`, and `wait` without `--timeout` never ends.
- **Cause:** A sender announces only a cancellation, and no other failure.
- **Fix:** A failed push announces `has_failed`. The phase stays active, so the push resumes, and members may still
  complete it from each other. Once its sender is silent, an incomplete member shows `failed` instead of `lost_contact`
  or `ejected`. Errors of the input, such as a stalled rollback, are announced too. A sender that is stopped or killed
  announces nothing, and `wait` continues until it is resumed.
- **Cost:** A new field of the announcement. `wait` exits about 7 s after the failure, even if a unit restarts the push
  later.
- **Test:** `tests/process/test_wait_outcomes.py::test_wait_fails_after_its_push_has_failed`, which fails without the fix.
