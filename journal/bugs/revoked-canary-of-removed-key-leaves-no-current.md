# If the key of a canary is removed before its `revoke`, its members have no `current`

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** The old key signed the fleet's version and a canary, and is then removed from the members' files. `revoke` of the canary
  exits with 0, and its members have no current version, although they keep the fleet's.
- **Cause:** `TransferSlot::find_undone_generation` reads only trusted announcements. It returns 0, so `reconcile_dataset` neither adds
  the untrusted fleet's version to its targets nor restores the previous one.
- **Fix:** Whenever the record has a revocation, and gives a member without `current` no target, the member returns to
  its stored copy of the fleet's version.
- **Cost:** None
- **Test:** `tests/process/test_revocation_after_changes.py::test_members_of_a_canary_of_a_removed_key_return_to_the_fleet_version`. It
  passes if the members keep the old key.
