# A member that published a push before it was resumed with `--only` of others never restores that version if its directory or record is deleted

- **Status:** fixed
- **Found by:** the fourth history tester, a model
- **Symptom:** A push of v2 is interrupted when some members have published it, and resumed with `--only` of another. If such a member then loses the version's
  directory or record, it has all bytes again within seconds, but its gate stays closed. `status` shows `lost_contact`. That happens after a restart, and
  sometimes without one.
- **Cause:** The fix for [a returning holder](absent-holder-restarts-stopped-push.md) blocks the publication of a run that has a later selection.
  `TransferSlot::block_unconfirmed_publications()` exempts only a stored, current version, and one without its directory or record is not stored.
- **Fix:** A replica whose version was current when it was opened (`ReplicaStatus::was_current`) is exempt.
- **Cost:** None
- **Test:** `tests/process/test_deselected_member_rebuild.py::test_deselected_member_restores_its_current_version`, whose cases with the directory and the record fail without the fix.
