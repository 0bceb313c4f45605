# A paused or interrupted `revoke` revokes the version that a later push has delivered

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** `revoke` passes its last check and is paused. The verdict of a failed push of that label spreads, and the push is repeated and succeeds.
  `revoke` then continues, and revokes the fleet's version.
- **Cause:** The repeated push abandoned every open proposal for the fleet's version, even one whose `revoke` had passed its check.
- **Fix:** A member accepts no open proposal for the label of its fleet-wide entry. A sender abandons a proposal only if a majority has that entry
  and lacks the proposal, which proves that its `revoke` cannot pass the check. Otherwise the push fails, and the revocation
  [returns the fleet to the previous version](revoke-misses-verdict-of-minority.md).
- **Cost:** If that `revoke` was killed instead, nobody can know whether an absent member has its revocation. The label stays the fleet's version,
  but cannot be sent or restored again. Members' records may differ by the proposal until a command abandons it.
- **Test:** `tests/process/test_undecided_revocation.py::test_paused_revoke_does_not_revoke_the_version_of_a_later_push`, which fails without the fix.
