# After 64 pushes and a key rotation, every `send --version` and `revoke` hangs

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** All members had joined, and nobody published.
- **Cause:** Members dropped the sender's oldest binding at their limit, so no vote counted as durable.
- **Fix:** An entry counts as stored if merging it changes nothing. The run's own proposal must be present.
- **Cost:** None
- **Test:** `tests/process/test_key_rotation.py::test_full_record_of_the_old_key_does_not_block_a_commit`, which fails on 0.3.0.
  The tester's reproduction passed three times, and its control once.
