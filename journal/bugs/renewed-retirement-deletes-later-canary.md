# A key rotation deletes a kept canary that release 0.2.0 sent after a retirement

- **Status:** fixed
- **Found by:** the fixer of the desired state, a model
- **Symptom:** Release 0.2.0 retires a dataset and then sends two canaries. Their member is down during the upgrade and a key rotation, and deletes the
  first canary when it returns.
- **Cause:** That release's versions have no generation, so its retirement spares a member with a later run. The signature's format told such a
  retirement apart, and signing it again changed that format.
- **Fix:** The decision itself records that it stems from release 0.2.0.
- **Cost:** One appended field of `Decision`.
- **Test:** `tests/process/test_renewed_earlier_retirement.py::test_renewed_retirement_keeps_the_later_canaries`, which fails without the fix.
  It needs the binary of release 0.2.0 in `TREECAST_0_2_0_BINARY`, and is skipped without it.
