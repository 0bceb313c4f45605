# On a full disk, `status` keeps a `durable_offset` above the intact bytes after a staged file is changed or deleted

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** The offset stayed at 3.1 MB although the first file had been overwritten.
- **Cause:** `status` keeps the earlier offset until a retry has re-verified the data, and on a full disk no retry gets
  that far.
- **Fix:** After each failure, the replica sums the change times of its files. The earlier offset is dropped if the sum
  differs. Letting the retry re-verify was tried first: it failed at the space check, and showed 0 for intact data.
- **Cost:** One `stat` of each staged entry after each failed attempt, which is every 30 s on a disk that stays full.
- **Test:**
  `tests/process/test_storage_recovery.py::test_durable_offset_falls_if_a_file_is_lost_from_a_disk_that_stays_full`, ten
  times.
