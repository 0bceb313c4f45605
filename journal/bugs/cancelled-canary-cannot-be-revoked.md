# If a dataset has only been sent with `--only`, `revoke` refuses a cancelled or interrupted canary that any member has published

- **Status:** fixed
- **Found by:** the tester of the state fixes, a model
- **Symptom:** v1 is delivered to six of seven members with `--only`. The canary v2 is cancelled when two members have published it.
  `revoke --version v2` exits with 2, "which is the current one", and their gates stay open on v2. Release 0.3.0 revokes it.
- **Cause:** `WithdrawalSession::check_revocation` takes every label that is current on a member, and that no delivered announcement
  names, for a fleet's version that release 0.3.0 has dropped.
- **Fix:** The guard exempts a label that a cancellation names, or whose binding is newer than the record's oldest
  canary.
- **Cost:** An interrupted push that is older than every canary of the record looks like a dropped fleet's version. It
  can be revoked once the members that have it as their current version have received another.
- **Test:** `tests/process/test_partial_only_dataset.py::test_cancelled_canary_can_be_revoked`. It passes if v1 is sent to the whole roster.
