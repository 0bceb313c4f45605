# A sender with a new key blames the network for a revoked label

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The push failed with "no feedback from any receiver".
- **Cause:** The refusal had no reason, and the sender could not verify the revocation.
- **Fix:** The refusal says that the label is revoked, and the error repeats that.
- **Cost:** One more field in the refusal.
- **Test:** `tests/process/test_key_rotation.py::test_sender_names_a_revocation_that_it_cannot_verify`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
