# At a late joiner's gap, `tail` names an offset that the receiver never stores if it skips again

- **Status:** fixed
- **Found by:** the streams fixer as a lead, and reproduced by the producer fixer, both models
- **Symptom:** The receiver was killed after its skip, and skipped again at its restart. `tail` had named 6048576 as the
  earliest offset, but the data began at 16048576.
- **Cause:** `SpoolReader::read` reports the gap as soon as the checkpoint has the join position.
- **Fix:** It waits until a frame at that position is synced.
- **Cost:** The reader fails a little later.
- **Test:** `tests/process/test_spool_recovery.py::test_reader_names_no_offset_that_a_second_skip_discards` fails
  without the fix, and passed ten times. `LateJoinTest.ReaderNamesNoOffsetThatASecondSkipDiscards` covers the reader
  alone.
