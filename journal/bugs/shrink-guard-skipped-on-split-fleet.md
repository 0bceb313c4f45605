# A sender without state skips the shrink guard on a split fleet

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** 1 kB replaced 120 MB on every member.
- **Cause:** The guard used only a version on which most members agreed.
- **Fix:** It uses the median size of their current versions.
- **Cost:** None
- **Test:** `tests/process/test_input_errors.py::test_sender_without_state_refuses_a_shrunken_source_on_a_split_fleet`, which
  fails on 0.3.0. The tester's reproduction passed three times, and its control once.
