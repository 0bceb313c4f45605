# A running reader gets its member ejected after the member has fetched a lost spool again

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** `spool_full`, although every byte had been read.
- **Cause:** The read marks were lost with the spool, and the reader took the earlier segments for skipped ones.
- **Fix:** It marks every segment between its first offset and its present one.
- **Cost:** None
- **Test:** `tests/process/test_spool_trimming.py::test_running_reader_marks_the_segments_that_its_member_fetches_again`
