# No hook runs when `current` returns from a revoked version

- **Status:** fixed
- **Found by:** the clients, decisions and history testers, which are models
- **Symptom:** After a canary was revoked, `current` named v1, but the last hook was that of v2.
- **Cause:** Only a new sequence number requested the hook. The revocation had removed v2's record, so v1 had the
  highest number already.
- **Fix:** `activate_version` requests the hook before every switch of `current`.
- **Cost:** The hook also runs when a deleted `current` link is restored.
- **Test:** `tests/process/test_hook_gate.py::test_hook_runs_when_a_revoked_canary_returns_to_the_fleet_version`. The
  reproduction scripts pass with the real binary.
