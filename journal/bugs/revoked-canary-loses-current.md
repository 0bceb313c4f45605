# After an upgrade from 0.1.0 or a key rotation, the members of a revoked canary have no `current`

- **Status:** open
- **Found by:** the recovery tester, a model
- **Symptom:** `revoke` exits with 0, and the canary has no `current` link, although the fleet's version is intact and its gate is open.
- **Cause:** `GoalApplier` had no target: an announcement of 0.1.0 has no roster reference, and that of a removed key is deleted.
- **Fix:** Not tried yet. Without a target, fall back to the usable version that was current last.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_revoked_canary_returns_to_a_version_whose_key_was_removed`.
