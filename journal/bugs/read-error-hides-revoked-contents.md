# A brief read error keeps a version with revoked contents open until the receiver restarts

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** A member has the revoked files under another label. That version's record fails with EIO just when the revocation arrives,
  and its gate stays open afterwards.
- **Cause:** The catalog skips an unreadable record, and a member applied each revocation only once.
- **Fix:** After a failed read, the member applies the revocations again every second.
- **Cost:** One save a second while a version's record stays unreadable and the dataset has a revocation.
- **Test:** `tests/process/test_interrupted_decisions.py::test_revocation_reaches_a_version_whose_record_was_unreadable`, which fails
  without the fix.
