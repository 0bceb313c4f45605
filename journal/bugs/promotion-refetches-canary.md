# After another command, a promotion makes the canary's holders fetch everything

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** Their files were replaced.
- **Cause:** Only the latest transfer could be continued.
- **Fix:** `send` continues the label's delivered transfer from its state directory. Another state directory
  [takes it from the members](promotion-from-new-state-refetches-canary.md).
- **Cost:** None
- **Test:** `tests/process/test_decision_recovery.py::test_promotion_after_another_command_keeps_the_files_of_the_canary`. It passes. The reproduction
  was rerun once, and passed.
