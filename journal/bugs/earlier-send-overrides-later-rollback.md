# A `send` that is still scanning undoes a later `rollback`

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** Both commands exited with 0, and the earlier one won.
- **Cause:** The run's age was measured from its first poll, so a rival that began during the scan looked like a fast clock.
- **Fix:** Every command measures it from the time of its generation.
- **Cost:** None
- **Test:** `tests/process/test_command_order.py::test_send_that_is_slow_to_start_does_not_undo_a_later_rollback`. The test fails on 0.3.0 and passes
  now. The reproduction was rerun once, and passed.
