# The packaged unit restarts a push that never heard of a later `rollback`, and the push undoes it

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** The nightly push fails or is killed. An operator rolls back, and the restart a minute later publishes the rejected version.
- **Cause:** Each restart had a new generation, so it counted as the later command.
- **Fix:** With `--permanent-failure-exit-code`, the state directory keeps the generation of the label's first attempt. A repetition reads a
  majority before it announces, and fails permanently if a command has begun since.
- **Cost:** A repetition sends no data without a majority. It also yields to a later canary or failed push.
- **Test:** `tests/process/test_unit_restarts.py::test_restarted_push_does_not_undo_a_later_rollback`, which fails without the fix.
