# A member that missed a `rollback --only` stays on the canary if 16 other selections follow before it returns

- **Status:** open
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** A rollback that proceeds rack by rack ejects one member. After 16 more commands with other selections, that member returns,
  and keeps the rolled-back version as `current`. No command has warned of it.
- **Cause:** `DesiredState::merge` keeps the newest `kMaxCanaryCount` partial entries. Once the rollback's is dropped, the member's own
  canary outranks the fleet's version.
- **Fix:** Not tried yet. A member whose canary is older than every entry of a full list cannot know its version, so it could return to
  the fleet's. Otherwise refuse or report the command that drops an entry.
- **Cost:** None
- **Test:** `tests/process/test_many_canary_selections.py::test_absent_member_follows_a_rollback_after_many_other_selections`. It passes
  with 15 selections.
