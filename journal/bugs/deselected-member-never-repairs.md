# A member that published a push before it was resumed with `--only` of others never repairs its current version

- **Status:** fixed
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** A push is interrupted while one member is absent, and is then repeated with `--only` of that member. The others keep the version
  as `current`. If one of them loses a file, its gate stays closed, even after a restart, although its neighbours are intact. `wait` exits with 1.
- **Cause:** `HeldTransfer::handle_removal` stops the session for a deselection as for a removal, also if the replica is published.
  `is_removed` then prevents another session, so the member neither fetches nor serves that version.
- **Fix:** A deselected member keeps its session, also after a restart, if the version is its current one. The session fetches and serves,
  but makes no offers, so the version does not spread to members that never saw the push.
- **Cost:** A member that had joined the push, and was down when it was deselected, can finish it from those members, as after any
  interrupted push, [unless the resumed push is delivered](absent-member-completes-stopped-push.md).
- **Test:** `tests/process/test_deselected_member_repair.py`, with and without a restart, and with a member that must stay at the old
  version.
