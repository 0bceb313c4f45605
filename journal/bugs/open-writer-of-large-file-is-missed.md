# A receiver can publish a wrong byte if root or its own user changes an unpublished file during the receiver's write to a file of 256 KiB or more, and keeps it open

- **Status:** a documented limit. The periodic audit ([audits.md](../audits.md)) finds and repairs the byte, as it does corruption below the file system
- **Found by:** the manual tester, a model
- **Symptom:** `send` exits with 0, and `wait` opens the gate on a file that differs from the source. Only the next re-hash finds it. The staging
  directory admits only root and the receiver's user. By the code, `TreeSnapshot::finish_entry` has the same interval while it sets the attributes of a
  completed file of any size. That case was not reproduced.
- **Cause:** The receiver records the ctime that it reads after its own change, which includes any other since the check before it.
  `detect_other_writer` sees only a writer that also closes the file within a write. Writes to one file overlap, and the ctime is compared only
  while none is in flight, so on a saturated disk the interval can last for the whole file.
- **Fix:** One attempt re-hashed every written transfer before its publication. It passed the test, but was undone: a member that re-hashes
  claims nothing and serves only what it has verified again. That took 1 s for 1 GB, and raised the receiver's CPU time from 2.1 to 3.8 s (one run each). At that rate, a
  parent would stall its children for up to 40 s in a push of 40 GB. Two other ways were not built:
  - A read lease is refused while any process can write the file, so the receiver would have to close its own descriptor first. inotify
    merges that close with another writer's.
  - A re-hash beside the running replica would avoid the stall, and cover both cases. It needs a new state between completion and publication.
- **Cost:** None
- **Test:** `tests/process/test_coinciding_writes.py::test_write_during_the_receivers_own_is_repaired` with a large file that stays open. `strace` extends
  the interval to 500 ms.
