# If `verify` finds a corrupt block while a version that shares it is being published, that version's gate stays open

- **Status:** fixed
- **Found by:** the upgrade tester, a model
- **Symptom:** On Btrfs, `verify` reported a block of v1 near the end of the push of v2. The push was delivered, and `wait` for v2 succeeded for
  the 45 s of the longest run, although reading the shared file failed with `EIO`. It showed in 6 of 44 runs on a loaded machine without any
  delay, and in each run in which the snapshot's sync is delayed.
- **Cause:** From reading the code: `DatasetSink::check_installation` compares the damage count once, before the syncs that precede the
  installation. The audit pass that the mark starts lists only published versions, and another pass follows only if an audit stores a mark itself.
- **Fix:** The damage count is compared again after the rename, while the gate is still closed, and the version is
  re-hashed if it has changed. A later report finds the version in the catalog, and a restart re-hashes it anyway. A
  copy that replaces another by an exchange is checked after its activation, and marked as damaged until it is
  re-hashed.
- **Cost:** None
- **Test:** `tests/process/test_verify_during_publication.py`, ten times. The exchange has no test of its own.
