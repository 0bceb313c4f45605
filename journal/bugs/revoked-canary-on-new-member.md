# After a revoked canary, a member that joined since the last fleet-wide push has no current version

- **Status:** open
- **Found by:** the decisions tester, a model
- **Symptom:** It has no `current` and no open gate until the next `send` or `rollback`, although its neighbours hold the fleet's version.
- **Cause:** A member can fetch a version only as part of the roster of its announcement, and the fleet's announcement does not list the new
  member.
- **Fix:** Not tried yet. `revoke` must announce the fleet's version again to the members of the canary, as `rollback --only` does, or
  holders must serve members of the recorded roster.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_new_member_gets_the_fleet_version_after_its_canary_is_revoked`.
