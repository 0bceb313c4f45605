# A receiver publishes a wrong byte if root or its own user writes to an unpublished file under 256 KiB during the receiver's write

- **Status:** fixed
- **Found by:** the manual tester, a model. docs/disk-format.md stated it as an exception, without a test
- **Symptom:** `send` exited with 0, and `wait` opened the gate on a file that differed from the source.
- **Cause:** `ContentWriter` records the ctime that it reads after its own write, which includes any change since the check before that write.
  Nothing covered that interval for small files.
- **Fix:** After it has recorded the ctime, the writer reads the whole file back and compares it with the expected bytes. For a partial write, it
  reads the other bytes before it checks the ctime. After a difference or a read error, the transfer is re-hashed before its publication.
  [Large files, and the setting of attributes](open-writer-of-large-file-is-missed.md), are left to the periodic audit.
- **Cost:** One read from the page cache for each write to a small file, and two for a partial one. In one run each on a loaded machine, the
  receiver's CPU time went from 5.6 to 6.4 s for 4,000 files of 100 kB, and from 8.8 to 8.5 s for 50,000 files of 1 kB.
- **Test:** `tests/process/test_coinciding_writes.py::test_write_during_the_receivers_own_is_repaired`, whose two cases with a small file fail without
  the fix, and `ExternalChangeTest.WriterFindsAChangeElsewhereInASmallFileDuringItsWrite`.
