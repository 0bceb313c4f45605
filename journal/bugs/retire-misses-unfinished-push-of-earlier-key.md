# After a key rotation, `retire` succeeds and leaves an unfinished push whose generation is ahead of its clock

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11010985
- **Symptom:** The members that held that push passed it on, and one kept its version's gate open after it had confirmed the retirement.
- **Cause:** `retire` exceeded the generation of a member's unfinished push only if its own key had signed that push.
- **Fix:** It also exceeds that of any other key, if it is up to a year ahead, as it does for the members' stored versions.
- **Cost:** None
- **Test:** `tests/process/test_retire_after_unfinished_push.py::test_retire_exceeds_an_unfinished_push_of_an_earlier_key`. Both cases fail without
  the fix.
