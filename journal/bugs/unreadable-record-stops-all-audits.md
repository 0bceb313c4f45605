# One unreadable record stops the audits of all datasets, so corrupt versions stay open

- **Status:** fixed
- **Found by:** the records and pushes testers, which are models
- **Symptom:** A corrupt version of another dataset stayed open after a restart.
- **Cause:** One exception dropped the job that lists all versions.
- **Fix:** An unreadable version record counts as damaged. Other errors are caught for each dataset, and failed audits
  are repeated.
- **Cost:** None
- **Test:** `StorageFaultTest.UnreadableRecordStopsNoOtherAudit` in `tests/unit/storage/storage_fault_test.cpp`. The
  reproduction scripts pass with the real binary.
