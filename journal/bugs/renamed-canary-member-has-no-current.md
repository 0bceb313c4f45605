# A renamed member of a revoked canary has no `current`

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** A host gets a new name during a canary. `revoke` with the edited roster exits with 0 and counts it, and the host has no
  current version, although it keeps the fleet's.
- **Cause:** No entry selects the new name, so `list_targets` is empty. `restores_previous_version` is false, because the record has a
  fleet-wide version.
- **Fix:** Whenever the record has a revocation, and gives a member without `current` no target, the member returns to
  its stored copy of the fleet's version.
- **Cost:** None
- **Test:** `tests/process/test_revocation_after_changes.py::test_renamed_member_of_a_revoked_canary_returns_to_the_fleet_version`. It
  passes without the new name.
