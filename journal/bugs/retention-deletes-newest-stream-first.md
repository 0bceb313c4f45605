# `--stream-retention` deletes yesterday's unread stream and keeps older, read ones

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** `tail --base` failed for a stream well within the retention.
- **Cause:** Replaced spools were trimmed in the order of their random transfer IDs, and each was charged 1/256 of `--stream-spool` against
  the retention.
- **Fix:** They are ordered by the history record, read segments go first, and only data counts toward the retention.
- **Cost:** None
- **Test:** `tests/process/test_spool_trimming.py::test_retention_deletes_the_oldest_stream_first`
