# A file that is still being written is published torn if the sender does not own it

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** `send` exited with 0, and the copies mixed pages from several passes of the writer.
- **Cause:** The kernel refuses a lease to a user who does not own the file, and the write tracker read that as "no writer".
- **Fix:** If writers cannot be probed, which includes overlayfs and network file systems, a file that changed in the last 10
  minutes is read again. So is one whose status moves during the write-back. A label that was never proposed stays free, so the
  retry succeeds.
- **Cost:** Such files are read twice. A single `write` that lasts over 10 minutes is still missed.
- **Test:** `tests/process/test_source_writers.py::test_continuous_writer_of_another_user_fails_the_send`, which fails on 0.3.0.
  The tester's reproduction passed three times, and its control once.
