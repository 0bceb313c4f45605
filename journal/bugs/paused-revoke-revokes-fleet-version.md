# A `revoke` that is paused during a promotion revokes the fleet's version

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** No member had a current version.
- **Cause:** It judged answers of any age.
- **Fix:** It reads a majority again just before its write, and once more after a pause. [A proposal](revoke-overlaps-promotion.md)
  fences the last round trip.
- **Cost:** One more round trip.
- **Test:** `tests/process/test_command_order.py::test_paused_revoke_does_not_revoke_a_version_that_was_promoted_meanwhile`. The test fails on 0.3.0
  and passes now. The reproduction was rerun once, and passed.
