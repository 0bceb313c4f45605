# After a key rotation under release 0.3.0 and a `send --only` of the fleet's version under 0.4.0, `revoke` accepts that version if a canary is current on half of the members or more

- **Status:** open
- **Found by:** an independent tester of the fixes, a model
- **Symptom:** Release 0.3.0 sends v0 and v1 to all members, and with a new key a canary to two of three. The old key is removed. Release
  0.4.0 sends v1 again, to the third member only. After the upgrade, `revoke --version v1` exits with 0 instead of 2, and that member
  returns to v0. A fleet-wide push or rollback ends the exposure.
- **Cause:** Release 0.3.0 has dropped the fleet's entry. That `send` has replaced the label's binding with one of the current key and
  without `precedes_canaries`, and its verdict has no `log_key`. In the record and in the votes, v1 now looks like any canary.
- **Fix:** Not tried yet. Members that no verdict of v1 selects still keep it, so the plan is to let a vote say whether its member has
  published the label. Refusing every label of a record without a fleet's version would keep a dataset that has only canaries from revoking them.
- **Cost:** None
- **Test:** `tests/process/test_revoke_after_upgraded_send.py`
