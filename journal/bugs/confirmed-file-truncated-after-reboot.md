# On XFS, one transient write error leaves a confirmed file truncated after the next mount

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** A file of 10,240 bytes passed `verify`, and had 4,096 bytes after a remount.
- **Cause:** A failed `ftruncate` raised the size only in memory. The retry trusted that size, and the missing bytes
  read as the expected zeros.
- **Fix:** A resumed transfer or repair sets the size of each stored file that ends with a zero byte again, before its
  next sync. That also covers a failed allocation.
- **Cost:** A resume reads one byte of each stored file.
- **Test:** `StorageFaultTest.SizeThatAFailedAttemptLeftInMemoryBecomesDurable` in
  `tests/unit/storage/storage_fault_test.cpp`. The reproduction scripts pass with the real binary.
