# After a key is removed, `retire` exits with 0 and leaves a version whose generation is ahead of the clock

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** Every gate stays open.
- **Cause:** The records no longer showed that generation, so the retirement ranked below the version.
- **Fix:** A `VoteReply` has the highest generation of the member's stored versions. `retire` passes it if it is up to a year ahead.
- **Cost:** A new field in `VoteReply`.
- **Test:**
  `tests/process/test_retirement_rotation.py::test_retire_removes_a_version_of_a_removed_key_whose_generation_is_ahead_of_the_clock`, which
  fails without the fix.
