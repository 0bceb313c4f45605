# Revoked bytes with new times are published if the label was rolled back to, generated or is old

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** After `touch`, the revoked files were published, and spread to members that had the revocation.
- **Cause:** A rollback signed a binding without content hashes, `revoke` ignored the bindings in votes, and members compared only
  checksums.
- **Fix:** A rollback keeps the hashes. `revoke` takes them from the record, the votes or the state directory. A version's record
  has them, so members apply the sender's test.
- **Cost:** One more field in the version record.
- **Test:** `tests/process/test_revoked_contents.py`, which fails on 0.3.0. The tester's reproduction passed three times, and its
  control once. Scripts that accepted a warning were run without that branch.
