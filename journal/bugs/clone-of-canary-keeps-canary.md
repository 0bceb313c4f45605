# A member that is restored from a canary host's disk keeps the canary as `current`

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** It stays on the canary until the next fleet-wide command, even after `rollback --only` has undone the canary.
- **Cause:** `GoalApplier::switch_current_version` keeps a current version of a later generation than the target's, even if the verdict of
  that run excludes this member.
- **Fix:** If the roster of the member's stored canary run is in the record and excludes it, that run counts as undone:
  its transfer stops, and the first stored target becomes current.
- **Cost:** None
- **Test:**
  `tests/process/test_current_version.py::test_unselected_member_with_a_copy_of_a_canary_disk_returns_to_the_fleet_version`.
  The tester's reproduction passes.
