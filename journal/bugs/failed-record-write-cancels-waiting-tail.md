# After one failed write as a new stream begins, a waiting `tail --base` exits with 1 and calls the running stream replaced

- **Status:** open
- **Found by:** the fourth history tester, a model
- **Symptom:** A reader waits with `tail --base` for the next stream. The receiver's first write of that stream's transfer record fails. The reader
  exits with "was replaced and deleted" or "cancelled or replaced before its end". The receiver retries after 1 s and stores the whole stream.
- **Cause:** `DiskReplica` opens its sink although `save_announcement()` has failed, and `StreamSink::open_spool()` adds the stream to the history.
  The record still names the previous stream, so `select_transfer()` and `SpoolReader::find_interruption()` take the new one for a replaced one.
- **Fix:** Not tried yet. Open the sink only once the record is stored, or let readers wait for a stream that follows the record's in the history.
- **Cost:** None
- **Test:** `tests/process/test_tail_after_failed_record_write.py::test_waiting_reader_gets_the_next_stream`, whose case with the error is an
  expected failure that is not strict.
