# A push that fits fails, because deleted files are not yet released

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** The member was ejected just after it had deleted an interrupted push.
- **Cause:** Btrfs frees blocks at its next commit, and XFS in a background worker.
- **Fix:** If the space is short, the receiver syncs the file system and waits while the free space still grows.
- **Cost:** A push that does not fit fails between 0.1 s and 5 s later, plus the time of those syncs.
- **Test:** `tests/process/test_self_repair.py::test_push_gets_the_space_of_an_interrupted_one`. It fails with 0.3.0.
