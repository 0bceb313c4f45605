# A member that missed a `rollback --only` stays on the canary if 16 other selections follow before it returns

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** A rollback that proceeds rack by rack ejects one member. After 16 more commands with other selections, that member returns,
  and keeps the rolled-back version as `current`. No command has warned of it.
- **Cause:** `DesiredState::merge` keeps the newest `kMaxCanaryCount` partial entries. Once the rollback's is dropped, the member's own
  canary outranks the fleet's version.
- **Fix:** The record keeps every selection's latest entry until the next fleet-wide verdict. Returning such a member to the fleet's version
  was rejected: it would also undo the first racks of a rollout that proceeds rack by rack.
- **Cost:** Until the next fleet-wide verdict, every member stores an announcement and a roster for each selection.
- **Test:** `tests/process/test_many_canary_selections.py::test_absent_member_follows_a_rollback_after_many_other_selections`, which fails
  without the fix.
