# Members are left without a current version if a failed push is revoked while the only members with its verdict are absent

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** A push of v2 loses its majority before the verdict, which one of five members stores, and exits with 1. That member stops. A
  `revoke` of v2 from another state directory exits with 3. Once all members have returned, some that had published v2 have no `current`,
  although they keep v1. `wait --any-version` fails there until the next command.
- **Cause:** The verdict spreads after the revocation, and replaces v1's entry in `DesiredState::merge`, so the fleet's version is a revoked
  one. `GoalApplier::restore_previous_version` then accepts only a label of `fleet_labels`, which has just v2.
- **Fix:** A merge drops the fleet-wide verdict of a revoked label before it can replace another entry. A member that had stored that verdict
  gets the previous entry back with the revocation, so every member returns to that version, or fetches it.
- **Cost:** None
- **Test:** `tests/process/test_revocation_of_unstored_verdict.py::test_members_have_a_current_version_after_a_failed_push_is_revoked`, which
  was an expected failure.
