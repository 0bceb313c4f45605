# After a key rotation under release 0.3.0 and a `rollback --only` to the fleet's version, `revoke` accepts that version if a canary is current on half of the members or more

- **Status:** fixed
- **Found by:** the tester of the closing history check, a model
- **Symptom:** Release 0.3.0 sends v0 and v1 to all members, and with a new key a canary to two of three. The old key is then removed.
  After the upgrade, `rollback --version v1 --only` is delivered or cancelled. `revoke --version v1` then exits with 0 instead of 2, and
  the third member returns to v0. A fleet-wide push or rollback with the new key ends the exposure.
- **Cause:** Release 0.3.0 has dropped the fleet's entry, so `may_precede_canaries` guesses the fleet's version. It exempts every label that
  an announcement or a cancellation names, and the rollback adds such an entry for v1.
- **Fix:** A run that binds such a label again marks its binding with `precedes_canaries`, and later bindings inherit the mark. Only labels of
  an earlier key get it, and only while the record has no fleet's version. A rollback that 0.4.0 ran has no mark, but its verdict names
  the earlier key. A cancellation exempts a label only if that run had committed it.
  An independent tester, a model, then found three more ways. A second rotation leaves the record without announcements, so the guard now
  uses the canaries that the sender remembers, or else guards every label of an earlier key. While a member is down, nobody may report
  the label as current, so `revoke` then refuses such a label of an earlier key. The third is [open](earlier-partial-send-allows-revoking-fleet-version.md).
- **Rejected:** The first plan compared the label's first generation with the oldest canary's. The record keeps only the latest binding. The members
  know the first, but every resumed canary is older than its own verdict too, so a dataset that has only canaries could not revoke them.
  The earlier key alone misses an interrupted rollback, which leaves only a binding, and a `send --only` of the same label.
  Taking a binding without content hashes for one of 0.3.0 was a wrong guess: that release signs them already.
- **Cost:** In a dataset that has only canaries, one of an earlier key could not be revoked while a member had it as its current version.
  That now also holds after a rollback to it. Until the next fleet-wide verdict, the versions before the lost one cannot be revoked
  while a member is down.
- **Test:** `tests/process/test_revoke_after_upgraded_rollback.py`
