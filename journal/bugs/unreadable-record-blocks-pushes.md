# One unreadable record ejects its member from every later push

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** Three pushes in a row ejected the member with `EIO` in an old version's record.
- **Cause:** Listing the versions threw if any record was unreadable.
- **Fix:** `EIO` in a version record or snapshot counts as damage. `read_record` itself still throws, because other
  callers would take a transient error for a missing record. An unreadable desired state is written again from the
  receiver's copy.
- **Cost:** None
- **Test:** `StorageFaultTest.UnreadableRecordStopsNoLaterPush` in `tests/unit/storage/storage_fault_test.cpp`. The
  reproduction scripts pass with the real binary.
