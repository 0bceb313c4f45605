# A running reader gets its member ejected after the member has fetched a lost spool again

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** `spool_full`, although every byte had been read.
- **Cause:** The read marks were lost with the spool, and the reader took the earlier segments for skipped ones.
- **Fix:** It marks every segment between its first offset and its present one.
- **Cost:** None
- **Test:** `tests/process/test_spool_trimming.py::test_running_reader_marks_the_segments_that_its_member_fetches_again`

## A second cause

The test above hung in about 1 of 160 runs on a loaded machine once the pull engine fetched the spool again within the reader's 200 ms between
two loads of the state. The reader was at the end of an unlinked segment, found the next segment in the new spool, and entered it without a
seek, which was the only step that repeated the marks. A reader with a slow consumer could do the same under any engine. It now also repeats
them when it leaves an unlinked segment. `test_reader_that_continues_from_a_lost_segment_into_a_new_one_marks_the_earlier_segments` pauses the
reader to force that order.

| Runs that hung, on a loaded machine | Before | After |
| --- | --- | --- |
| The first test | 1 of 160 | 0 of 640 |
| With the reader paused | 16 of 16 | 0 of 16 |
