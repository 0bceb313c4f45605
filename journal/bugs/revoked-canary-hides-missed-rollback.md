# A member that missed a revoked canary stays on an earlier canary, even one that was rolled back

- **Status:** open
- **Found by:** the decisions tester, a model
- **Symptom:** A member with canary v2 is down while v2 is undone with `rollback --only`, and canary v3 is sent and revoked. It returns and
  keeps v2, while the rest of its selection has v1.
- **Cause:** `TransferSlot::list_targets` drops the partial entries before a withdrawn one. The fleet's target that remains has a lower
  generation than the member's current version.
- **Fix:** Not tried yet. Put the generation of the newest withdrawn entry that selects the member into `VersionGoal`, leave any current
  version up to it, and stop that version's transfer. Raising the fleet target's own generation would protect it from a retirement or push
  that arrives later.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_member_that_missed_a_revoked_canary_returns_to_the_fleet_version`.
