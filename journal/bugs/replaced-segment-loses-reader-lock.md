# After the repair of an unreadable block, `--stream-retention` deletes a paused reader's unread data

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** A paused `tail` was in a segment that got an unreadable block. The receiver repaired it, and the stream
  was delivered. `tail` then failed at offset 1000 with "this receiver does not hold it", and 18 MB of the stream were
  gone from that host.
- **Cause:** `replace_unreadable_segments` gives the segment's name to a copy. The reader's lock stays on the original,
  and `SpoolFiles::lock_consumed_segment` tests only the copy. By reading, another reader's marks have the same effect
  without `--stream-retention`.
- **Fix:** `lock_consumed_segment` also tests the locks of the kept originals, and `restore_unreadable_segments` keeps
  an original while it is locked.
- **Cost:** A locked original takes space until the receiver next opens the spool.
- **Test:** `tests/process/test_reader_of_replaced_segment.py::test_paused_reader_keeps_its_data_through_a_repair` fails
  without the fix. Its `transient` case creates the state after a replacement by renaming and copying the segment.
