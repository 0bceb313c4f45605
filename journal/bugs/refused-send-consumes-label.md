# A refused send uses up its label

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** After "correct the source", the corrected source was refused with exit code 2.
- **Cause:** The state directory bound the label once the source was read.
- **Fix:** A run that fails without having proposed its label releases the binding that it created. A killed run leaves it,
  because it may have proposed.
- **Cost:** None
- **Test:** `tests/process/test_label_reuse.py::test_send_that_is_refused_for_revoked_contents_leaves_its_label_free`, which fails
  on 0.3.0. The tester's reproduction passed three times, and its control once.
