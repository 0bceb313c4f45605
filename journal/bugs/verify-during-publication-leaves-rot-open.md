# If `verify` finds a corrupt block while a version that shares it is being published, that version's gate stays open

- **Status:** open
- **Found by:** the upgrade tester, a model
- **Symptom:** On Btrfs, `verify` reported a block of v1 near the end of the push of v2. The push was delivered, and `wait` for v2 succeeded for
  the 45 s of the longest run, although reading the shared file failed with `EIO`. It showed in 6 of 44 runs on a loaded machine without any
  delay, and in each run in which the snapshot's sync is delayed.
- **Cause:** From reading the code: `DatasetSink::check_installation` compares the damage count once, before the syncs that precede the
  installation. The audit pass that the mark starts lists only published versions, and another pass follows only if an audit stores a mark itself.
- **Fix:** Not tried yet. Compare the damage count again once the version is listed, and close and re-hash it if the count has changed, also
  after a crash in between.
- **Cost:** None
- **Test:** `tests/process/test_verify_during_publication.py`, an expected failure. It passes if `verify` runs after the publication.
