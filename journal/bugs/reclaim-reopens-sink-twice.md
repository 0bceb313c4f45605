# A receiver that holds a cancelled push can crash while other pushes retry after storage errors

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** Syncs fail on a receiver that holds a cancelled push, while pushes of other datasets retry. It dies of SIGSEGV in
  `DatasetSink::mark_directories_dirty`, called by `commit_manifest` on the write thread.
- **Cause:** `DiskReplicaStore::reclaim_space` calls `restart_verification` on each abandoned replica, even while that replica's previous
  `open_sink` is pending. The first `open` then starts a pipeline, whose write jobs run while the second `open` resets `manifest_` and
  `write_state_` on the sync thread.
- **Fix:** Only the latest call of `DiskReplica::open_sink` starts a pipeline. That covers every caller of `restart_verification`,
  `handle_read_error` included.
- **Cost:** None
- **Test:** `tests/process/test_reclaimed_push.py::test_receiver_survives_failing_syncs_beside_a_cancelled_push`, a race that showed in
  about a third of the runs, and `tests/unit/storage/replica_reopening_test.cpp`, which is deterministic.
