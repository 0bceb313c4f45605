# One failed write-back of `links` closes delivered versions at the next mount

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** After a clean remount, `wait` reported a change in an intact file.
- **Cause:** The lost page stayed readable in the cache, so later records were appended behind a record that the disk
  lacked.
- **Fix:** Before its first change of links, each user of the journal evicts the file from the page cache. It then sees
  the torn record and rewrites the file.
- **Cost:** One more sync and read of `links` for each push or clean-up that changes links.
- **Test:** `StorageFaultTest.LostPageOfTheLinkJournalHidesNoLaterRecord` in
  `tests/unit/storage/storage_fault_test.cpp`. The reproduction scripts pass with the real binary.
