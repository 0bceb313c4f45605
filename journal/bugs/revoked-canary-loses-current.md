# After an upgrade from 0.1.0 or a key rotation, the members of a revoked canary have no `current`

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** `revoke` exits with 0, and the canary has no `current` link, although the fleet's version is intact and its gate is open.
- **Cause:** `GoalApplier` had no target: an announcement of 0.1.0 has no roster reference, and that of a removed key is deleted.
- **Fix:** An announcement of 0.1.0 is a target among the recorded roster. The fleet's version of a removed key, which
  the member stores with that key's other entries, becomes current again if the member has it. If neither is known, the
  usable version that was current last returns.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_revoked_canary_returns_to_a_version_whose_key_was_removed`. The
  tester's reproduction passes after an upgrade and after a rotation.
