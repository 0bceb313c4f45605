# A new key never passes a generation that is ahead of the clock

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** Every push failed with "no feedback from any receiver".
- **Cause:** The sender verified the members' refusals only with the current key.
- **Fix:** It also accepts an earlier key, or unverified refusals from three members or a majority, up to a year ahead.
  This covers `send` and `rollback`. `retire` has [its own fix](retire-misses-generation-ahead-of-clock.md).
- **Cost:** None
- **Test:** `tests/process/test_key_rotation.py::test_new_key_passes_a_generation_that_is_ahead_of_the_clock`, which fails on
  0.3.0. The tester's reproduction passed three times, and its control once.
