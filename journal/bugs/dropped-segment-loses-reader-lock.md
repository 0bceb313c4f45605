# After a failed write-back, `--stream-retention` deletes a paused reader's unread data

- **Status:** fixed
- **Found by:** a stream tester as a lead, and reproduced by the producer fixer, both models
- **Symptom:** A paused `tail` had passed an unsynced frame that the disk then lost. The receiver fetched it again, and
  the stream was delivered. `tail` then failed with "this receiver does not hold it", and 13 MB were gone from that
  host.
- **Cause:** `Spool::truncate` removes the segments after the lost frame. The reader's lock stays on the removed file.
- **Fix:** `remove_segment_keeping_locks` empties a locked segment and keeps it as an original, whose lock
  `lock_consumed_segment` tests.
- **Cost:** An empty file remains until the receiver next opens the spool.
- **Test:** `tests/process/test_spool_recovery.py::test_paused_reader_keeps_its_data_if_recovery_drops_its_segment`
  fails without the fix, and passed ten times. It creates the state after the failed write-back by restoring the spool's
  records and damaging a frame.
