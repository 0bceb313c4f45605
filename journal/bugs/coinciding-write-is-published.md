# A receiver publishes a wrong byte if root or its own user writes to an unpublished file during the receiver's write, and the file is under 256 KiB or stays open

- **Status:** open
- **Found by:** the manual tester, a model. docs/disk-format.md stated it as an exception, without a test
- **Symptom:** `send` exits with 0, and `wait` opens the gate on a file that differs from the source. Only the next re-hash finds it. The staging
  directory admits only root and the receiver's user.
- **Cause:** `ContentWriter` records the ctime that it reads after its own write, which includes any change since the check before that write.
  `detect_other_writer` covers that interval only for files of 256 KiB or more, and sees only a writer that also closes the file within it.
- **Fix:** Not tried yet. Reading each staged file back before the publication would find every such write, at the cost of a second hash. A cheaper plan
  is one watch for `IN_OPEN` or `IN_CLOSE_WRITE` on each staging directory, and a re-hash of only the files that another process has opened.
- **Cost:** None
- **Test:** `tests/process/test_coinciding_writes.py::test_write_during_the_receivers_own_is_repaired`. `strace` extends the interval to 500 ms. Its
  control, a large file whose writer closes it, passes.
