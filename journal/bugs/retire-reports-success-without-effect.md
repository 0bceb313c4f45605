# `retire` reports success while every gate stays open

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** It counted members that held a later push as confirmed.
- **Cause:** It compared generations only before its write.
- **Fix:** It compares them until the verdict, and retries above a fast clock or fails.
- **Cost:** None
- **Test:** `tests/process/test_command_order.py::test_retire_exceeds_a_generation_that_it_learns_late` and
  `test_retire_fails_if_a_later_send_has_published`. The test fails on 0.3.0 and passes now. The reproduction was rerun once, and passed.
