# `rollback` from a new state directory refuses a version that only one member, or a small canary, keeps

- **Status:** fixed
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** After a canary on one of 5 members, or on two of 30, `rollback --only` of another member from a new state directory exits with 2
  and says that no member has an intact copy. The manual says that this works for any version that the members still keep.
- **Cause:** `import_version` imports only the log that `KeptLogSurvey` finds, which asks 15 members and ignores a single holder.
  [The label search](partial-rollback-ignores-single-holder.md) runs only after `open_rollback_transfer`, which has failed by then.
- **Fix:** If the survey finds nothing and the state lacks the label, `import_version` runs the label search, which
  follows the canary's selection.
- **Cost:** The refusal of an unknown label takes one more round of questions
- **Test:** `tests/process/test_stateless_rollback_to_canary.py::test_new_state_directory_finds_the_holders`. It passes with the canary's
  state directory.
