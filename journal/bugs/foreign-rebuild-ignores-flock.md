# A version that a job holds with `flock` is deleted after the receiver has rebuilt it because root owned its top directory

- **Status:** open
- **Found by:** the second tester of recent fixes, a model
- **Symptom:** A job has a shared `flock` on `versions/v2`. Root becomes the owner of that directory and changes an entry, and the receiver rebuilds the version. Later pushes, or `retire`, delete `versions/v2` while the job still has its lock. A job under `wait -- COMMAND` keeps the version.
- **Cause:** `VersionPublisher::install_directory()` moves such a directory, with the job's lock, to `versions/.foreign-INODE`. `is_version_held()` looks for replaced copies only in the staging directories of the replacing logs. It came with the fix that restores such directories.
- **Fix:** Not tried yet. Plan: record the foreign directory's name in the label directory, as `record_replaced_copy()` does for a log, and check its lock in `is_version_held()`.
- **Cost:** None
- **Test:** `tests/process/test_held_foreign_version.py::test_locked_version_outlasts_later_pushes_after_a_rebuild`, an expected failure. It passes if root owns only a subdirectory.
