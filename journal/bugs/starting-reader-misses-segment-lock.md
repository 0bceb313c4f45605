# A reader that starts during a trim holds no lock, and loses its unread data

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** `tail` failed after exactly one segment.
- **Cause:** The reader discarded the failure of its segment lock.
- **Fix:** Every segment is opened through one function, which requires the lock and a file that is still linked. Otherwise the reader
  waits, and selects again.
- **Cost:** A process that holds an exclusive `flock` on a segment now delays readers, as it already delayed trimming.
- **Test:** `tests/process/test_spool_trimming.py::test_reader_that_starts_during_a_trim_locks_its_segment_before_any_output`
