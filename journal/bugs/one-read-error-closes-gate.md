# One transient read error, or a lack of descriptors, closes an intact version for good

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `verify` passed, but `wait` timed out.
- **Cause:** Every error counted as damage, and the auditor skipped marked versions.
- **Fix:** `EMFILE`, `ENFILE` and `ENOMEM` cause a retry and no mark. The auditor re-hashes marked versions at start-up
  and with backoff, and removes a mark that has not changed meanwhile. `wait` says that a version is marked.
- **Cost:** A damaged kept version is read again up to its first damage, at intervals that double from 30 s to 64
  minutes.
- **Test:** `StorageFaultTest.CleanAuditReopensTheGateThatAReadErrorClosed` in
  `tests/unit/storage/storage_fault_test.cpp` and `LackOfDescriptorsIsNotDamage`. The reproduction scripts pass with the
  real binary.
