# A member that published a push before it was resumed with `--only` of others never repairs its current version

- **Status:** open
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** A push is interrupted while one member is absent, and is then repeated with `--only` of that member. The others keep the version
  as `current`. If one of them loses a file, its gate stays closed, even after a restart, although its neighbours are intact. `wait` exits with 1.
- **Cause:** `HeldTransfer::handle_removal` stops the session for a deselection as for a removal, also if the replica is published.
  `is_removed` then prevents another session, so the member neither fetches nor serves that version.
- **Fix:** Not tried yet. Let a published replica keep its session after a deselection.
- **Cost:** None
- **Test:** `tests/process/test_deselected_member_repair.py::test_deselected_member_repairs_its_current_version`. It passes if the push is not
  resumed. Release 0.3.0 has the bug too.
