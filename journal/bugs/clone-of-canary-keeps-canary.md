# A member that is restored from a canary host's disk keeps the canary as `current`

- **Status:** open
- **Found by:** the recovery tester, a model
- **Symptom:** It stays on the canary until the next fleet-wide command, even after `rollback --only` has undone the canary.
- **Cause:** `GoalApplier::switch_current_version` keeps a current version of a later generation than the target's, even if the verdict of
  that run excludes this member.
- **Fix:** Not tried yet. Leave a version whose own run has a verdict that excludes this member.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_unselected_member_with_a_copy_of_a_canary_disk_returns_to_the_fleet_version`.
