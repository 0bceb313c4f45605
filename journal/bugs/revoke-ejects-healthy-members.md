# `revoke` ejects the members that answered first

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** They were reported as unreachable after a late majority.
- **Cause:** Their silence was measured from an answer after which they had not been asked again.
- **Fix:** It is measured from the write, or from the end of a pause of the sender.
- **Cost:** None
- **Test:** `tests/process/test_command_order.py::test_revoke_does_not_eject_the_member_that_answered_first`. The test fails on 0.3.0 and passes now.
  The reproduction was rerun once, and passed.
