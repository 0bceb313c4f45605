# A confirmed repair of a symbolic link or of attributes is not durable

- **Status:** fixed
- **Found by:** the storage and pushes testers, which are models
- **Symptom:** On Btrfs, a power loss undid the repair and closed the gate.
- **Cause:** Only a link's parent directory was synced, and the auditor synced nothing that it restored.
- **Fix:** A sync that covers a symbolic link uses `syncfs`. The auditor syncs the restored tree before it saves the
  snapshot.
- **Cost:** Such a sync also waits for other processes' writes to that file system, and reports their errors.
- **Test:** `StorageFaultTest.RepairedLinkIsDurable` in `tests/unit/storage/storage_fault_test.cpp` and
  `ModeThatTheAuditorRestoresIsDurable`. The reproduction scripts pass with the real binary.
