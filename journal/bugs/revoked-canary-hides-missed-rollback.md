# A member that missed a revoked canary stays on an earlier canary, even one that was rolled back

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** A member with canary v2 is down while v2 is undone with `rollback --only`, and canary v3 is sent and revoked. It returns and
  keeps v2, while the rest of its selection has v1.
- **Cause:** `TransferSlot::list_targets` drops the partial entries before a withdrawn one. The fleet's target that remains has a lower
  generation than the member's current version.
- **Fix:** `VersionGoal::undone_generation` is that of the newest withdrawn entry that selects the member. A current
  version up to it gives way to the first stored target, and its transfer stops. The fleet's target keeps its own
  generation, so a later retirement or push still replaces it.
- **Cost:** None
- **Test:**
  `tests/process/test_current_version.py::test_member_that_missed_a_revoked_canary_returns_to_the_fleet_version`. The
  tester's reproduction passes.
