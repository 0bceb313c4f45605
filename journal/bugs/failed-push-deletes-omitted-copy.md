# A push that fails at once deletes the last copy, on a member that `retire` omitted

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The member deleted its versions when the push was announced.
- **Cause:** Any later announcement applied the retirement outside its roster.
- **Fix:** Only the verdict of a later push that includes the member does.
- **Cost:** That member keeps its old versions during the push.
- **Test:** `tests/process/test_majority_read.py::test_failed_push_keeps_the_copy_of_a_member_that_a_retirement_omitted`. The test fails on 0.3.0 and
  passes now. The reproduction was rerun once, and passed.
