# After a key rotation, a second `rollback` to the current version from another state directory closes every member's gate if `sender.key` no longer has the old key

- **Status:** fixed
- **Found by:** the tester of the closing history check, a model
- **Symptom:** One state directory sends v1. After a key rotation, another rolls back to v1 with both keys in `sender.key`, and succeeds.
  Once the old key is removed, the same command cannot finish. `wait` fails for the intact, current v1 on every member that the sender
  reaches, until about 5 s after the sender has stopped. Release 0.3.0 does the same.
- **Cause:** From reading the code: an imported `LogSummary` has no `signing_key`, but has the digest of today's configuration. So
  `find_signing_key` takes today's key for the log's, instead of refusing the rollback. `TransferSlot::adopt_announcement` sees another
  `log_key` and opens the version again with that key, which verifies no frame.
- **Fix:** An imported summary stores the key that verified it, so the second rollback succeeds as it does from the original state directory.
  For a summary that an earlier release imported, the stored frame headers decide, and the rollback is refused if no known key signed them.
  A log of empty files has no such header, and is imported again. An imported log of another key no longer gets today's configuration digest.
- **Cost:** None
- **Test:** `tests/process/test_repeated_rollback_after_rotation.py`, also with a summary as 0.4.0 stored it.
