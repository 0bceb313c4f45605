# A retirement whose roster nobody keeps makes a later canary hang

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** The canary waited with all members running.
- **Cause:** Members confirmed a retirement only with its roster, which the sender did not keep.
- **Fix:** The sender keeps it, and a member without versions confirms without it.
- **Cost:** None
- **Test:** `tests/process/test_decision_recovery.py::test_canary_finishes_after_the_members_have_lost_the_roster_of_a_retirement`. The test fails on
  0.3.0 and passes now. The reproduction was rerun once, and passed.
