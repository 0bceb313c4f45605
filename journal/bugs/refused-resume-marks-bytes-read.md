# A refused resume has already marked the bytes as read that the consumer must read again

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** The rolled-back consumer found them deleted.
- **Cause:** The offset was checked after the first read.
- **Fix:** `SpoolReader` checks it before its first seek.
- **Cost:** None
- **Test:** `tests/process/test_stream_branches.py::test_refused_resume_marks_nothing_as_read`: fails on 0.3.0, and
  passed ten times. The reproductions and their controls passed once.
