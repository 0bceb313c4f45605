# Read marks are lost while the disk is full, and the host is later ejected

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** `spool_full` for a member whose reader had read every byte.
- **Cause:** A failed read or damage mark was never repeated.
- **Fix:** The reader keeps such marks and retries them at each load of the state. If it exits first, its successor needs
  `--mark-skipped-read`, as after any resume.
- **Cost:** None
- **Test:** `tests/process/test_spool_trimming.py::test_reader_repeats_the_read_marks_that_it_could_not_create`
