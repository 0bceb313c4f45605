# A restart on a full disk does not re-hash the current version

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** The transfer failed at start-up, and the gate stayed open on a corrupt file.
- **Cause:** The replica rewrote its unchanged transfer record, and the auditor left the version to that failed replica.
- **Fix:** The unchanged record of a published version is not rewritten, and the auditor takes over from a failed
  replica. Skipping the write for unfinished transfers too was tried and undone: their retries then reset the durable
  offset in `status`.
- **Cost:** None
- **Test:** `tests/process/test_known_damage.py::test_restart_on_a_full_disk_finds_corruption`. The reproduction scripts
  pass with the real binary.
