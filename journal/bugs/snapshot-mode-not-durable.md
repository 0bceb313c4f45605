# After a power loss, a group member's `wait` checks no entry

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `wait` passed a version whose only file was deleted.
- **Cause:** The snapshot got its group and mode after its rename and without a sync. A user who cannot read it falls
  back to a partial snapshot.
- **Fix:** Each snapshot gets its readers durably before its rename, and the readers of `frames` are synced too.
- **Cost:** One more `fsync` for each publication, and one for each snapshot of a group.
- **Test:** `StorageFaultTest.ReadersOfRestrictedMetadataAreDurable` in `tests/unit/storage/storage_fault_test.cpp`. The
  reproduction scripts pass with the real binary.
