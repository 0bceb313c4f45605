# After one failed sync, a receiver at its inotify limit never publishes that push

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** The resumed push ran until its `--deadline`, although the disk worked again. It is delivered after either
  fault alone.
- **Cause:** While the `sync-failed` mark exists, each verification rewrites the stored frames. Those writes are
  unwatched, so `DatasetSink::publish` requests another verification, before it removes the mark. Nothing limits these
  repetitions.
- **Fix:** The `sync-failed` mark is removed before the further verification is requested.
- **Cost:** None
- **Test:** `tests/process/test_recovery_after_io_errors.py::test_push_is_published_after_a_failed_sync`, which was an
  expected failure before the fix.
