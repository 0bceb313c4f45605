# After a failed `rollback`, a retired version stays on the disk

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The version was neither deleted nor restored after its last job had ended.
- **Cause:** A directory without a record was exempt from the retirement while any transfer had its label.
- **Fix:** A transfer that has lost its sender before the commit exempts nothing. A sender also reads a majority before it
  announces anything, so the test does not isolate this change. A transfer that is interrupted after its commit still exempts its label.
- **Cost:** If that rollback is repeated, the member fetches the version again.
- **Test:**
  `tests/process/test_version_holds.py::test_retired_version_is_deleted_despite_a_failed_rollback`. The
  reproduction scripts pass with the real binary.
