# A damaged version record makes a member delete an intact version or its log

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** One flipped bit cost the current version at the next push, or a kept version's log at a restart.
- **Cause:** A damaged record was taken for the missing record of a withdrawn version.
- **Fix:** A version whose record file exists is exempt from an earlier retirement, keeps every installed log, and ranks
  by the time of that file. It is therefore deleted when an intact one would be. The record of a kept version is rebuilt
  by a `rollback` to it, which fetches nothing.
- **Cost:** Obsolete logs stay while a record is damaged.
- **Test:** `StorageFaultTest.DamagedRecordCostsNeitherTheVersionNorItsLog` in
  `tests/unit/storage/storage_fault_test.cpp`. The reproduction scripts pass with the real binary.
