# After one failed write as a new stream begins, a waiting `tail --base` exits with 1 and calls the running stream replaced

- **Status:** fixed
- **Found by:** the fourth history tester, a model
- **Symptom:** A reader waits with `tail --base` for the next stream. The receiver's first write of that stream's transfer record fails. The reader
  exits with "was replaced and deleted" or "cancelled or replaced before its end". The receiver retries after 1 s and stores the whole stream.
- **Cause:** `DiskReplica` opens its sink although `save_announcement()` has failed, and `StreamSink::open_spool()` adds the stream to the history.
  The record still names the previous stream, so `select_transfer()` and `SpoolReader::find_interruption()` take the new one for a replaced one.
- **Fix:** `DiskReplica` does not open a stream's sink at its start while the record names another transfer. The history
  therefore never precedes the record, which `SpoolSummary::is_replaced` also assumes. The sink of a resumed stream
  still opens after a failed write.
- **Cost:** None
- **Test:** `tests/process/test_tail_after_failed_record_write.py::test_waiting_reader_gets_the_next_stream` fails
  without the fix, and passed ten times.
