# After the old key is removed, `rollback --only` waits for a majority although every member runs

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** With four members, the command reports that one agrees until its deadline. With eight, it waits for absent members although
  there are none.
- **Cause:** From reading the code: the sender expects the suppliers' votes in their reports, and does not poll them.
  `TransferSlot::select_standbys` supplies a version only if `latest_` is set, which the removal of its key resets.
- **Fix:** A member supplies a version even if the removal of a key has left it without a latest announcement.
- **Cost:** None
- **Test:** `tests/process/test_partial_rollback_after_rotation.py::test_rollback_of_one_member_gets_a_majority_after_a_key_rotation`. It
  passes without the new key, or without `--only`.
