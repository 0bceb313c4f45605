# After `cancel` and `revoke`, the next push publishes the same files

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** The revoked files became current under the next label.
- **Cause:** The label had not been proposed, so the revocation had no checksum.
- **Fix:** The state directory stores each label's content hashes, and `revoke` uses them if no member has a binding.
- **Cost:** None. Contents that no sender has read to the end are unknown, and cannot be barred.
- **Test:** `tests/process/test_revoked_contents.py::test_revocation_of_a_cancelled_push_bars_its_contents`, which fails on 0.3.0.
  The tester's reproduction passed three times, and its control once. Scripts that accepted a warning were run without that
  branch.
