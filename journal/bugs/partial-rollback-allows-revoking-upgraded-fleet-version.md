# After a key rotation under release 0.3.0 and a `rollback --only` to the fleet's version, `revoke` accepts that version if a canary is current on half of the members or more

- **Status:** open
- **Found by:** the tester of the closing history check, a model
- **Symptom:** Release 0.3.0 sends v0 and v1 to all members, and with a new key a canary to two of three. The old key is then removed.
  After the upgrade, `rollback --version v1 --only` is delivered or cancelled. `revoke --version v1` then exits with 0 instead of 2, and
  the third member returns to v0. A fleet-wide push or rollback with the new key ends the exposure.
- **Cause:** Release 0.3.0 has dropped the fleet's entry, so `may_precede_canaries` guesses the fleet's version. It exempts every label that
  an announcement or a cancellation names, and the rollback adds such an entry for v1.
- **Fix:** Not tried yet. The plan is to keep the guard for a label whose first binding is older than the record's oldest canary,
  whichever later entries name it.
- **Cost:** None
- **Test:** `tests/process/test_revoke_after_upgraded_rollback.py`. It passes if the current release runs the same steps.
