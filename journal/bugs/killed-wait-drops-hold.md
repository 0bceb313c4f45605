# A job outlives its killed `wait`, and its files are deleted

- **Status:** fixed
- **Found by:** the storage and clients testers, which are models
- **Symptom:** After SIGKILL to `wait` alone, later pushes deleted the running command's version.
- **Cause:** Only `wait` had the descriptors of the locks.
- **Fix:** The command inherits duplicates with high numbers, which shell redirections do not close. `wait` keeps its
  own, and unlocks them when the command ends. A command that closes all descriptors still depends on `wait`.
- **Cost:** The command has two more open descriptors.
- **Test:** `tests/process/test_version_holds.py::test_job_keeps_its_version_after_wait_is_killed`. The reproduction
  scripts pass with the real binary.
