# After a key rotation under release 0.3.0, `revoke` accepts the fleet's version if a canary is current on half of the members or more

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** Release 0.3.0 sends v0 and v1 to all members, and with a new key a canary to two of three. The old key is
  then removed. After the upgrade, `revoke --version v1` exits with 0, even from the original state directory. The third
  member returns to v0, and v1 can never be restored. A fleet-wide push with the new key ends the exposure.
- **Cause:** `find_fleet_label` finds no fleet's version, probably because 0.3.0 has dropped the old key's entries from
  both records. That leaves only the count of `is_current` in `check_revocation`.
- **Fix:** If the record has canaries but no fleet's version, `revoke` refuses a label that is current on a member and
  that no canary names.
- **Cost:** See [the regression that this caused](cancelled-canary-cannot-be-revoked.md), which narrowed the guard.
- **Test:** `tests/process/test_upgrade_after_rotation.py`. It passes if the current release runs the same steps.
