# A version that a job holds with `flock` is deleted after the receiver has rebuilt it because root owned its top directory

- **Status:** fixed
- **Found by:** the second tester of recent fixes, a model
- **Symptom:** A job has a shared `flock` on `versions/v2`. Root becomes the owner of that directory and changes an entry, and the receiver rebuilds the version. Later pushes, or `retire`, delete `versions/v2` while the job still has its lock. A job under `wait -- COMMAND` keeps the version.
- **Cause:** `VersionPublisher::install_directory()` moves such a directory, with the job's lock, to `versions/.foreign-INODE`. `is_version_held()` looks for replaced copies only in the staging directories of the replacing logs. It came with the fix that restores such directories.
- **Fix:** The label's directory records the foreign directory, and `is_version_held()` tests its lock too. That takes a
  directory which other users can read, because the receiver must open it.
- **Cost:** One more empty file in the label's directory.
- **Test:** `tests/process/test_held_foreign_version.py::test_locked_version_outlasts_later_pushes_after_a_rebuild`. Without the fix it passes only if root owns just a subdirectory.
