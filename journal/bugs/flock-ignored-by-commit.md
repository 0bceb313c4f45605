# A contradicting commit replaces files under a `flock`

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** A running job read other contents at its path.
- **Cause:** The publication tested only the lock that `wait` takes.
- **Fix:** It uses `is_version_held`, as clean-up does.
- **Cost:** The member publishes only once the job has ended.
- **Test:** `StorageFaultTest.ContradictingCommitWaitsForAFlock` in `tests/unit/storage/storage_fault_test.cpp`. The
  reproduction scripts pass with the real binary.
