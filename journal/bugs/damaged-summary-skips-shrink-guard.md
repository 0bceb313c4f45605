# A damaged summary disables the shrink guard

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** An empty source replaced the dataset on every member.
- **Cause:** The damaged summary counted as 0 bytes, and a member's read error as no version.
- **Fix:** Without the summary the sender waits for the members. A member reports a read error, and a push fails if it gets only
  such replies and has no size of its own.
- **Cost:** None
- **Test:** `tests/process/test_input_errors.py::test_sender_with_a_damaged_summary_takes_the_previous_size_from_the_members`,
  which fails on 0.3.0. The tester's reproduction passed three times, and its control once.
