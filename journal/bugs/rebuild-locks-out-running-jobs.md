# While a receiver rebuilds an earlier version, its running jobs get "Permission denied" for intact files

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** Root created a directory in an earlier version of 3,000 files. Another user's job, which held the version
  with `wait -- COMMAND`, could not open its files for 0.5 s.
- **Cause:** `rebuild_version_directory` exchanges a tree whose root and directories have the mode 0700. `restore_tree`
  applies the published modes only afterwards. The rebuild of the current version applies them first.
- **Fix:** The new tree gets its published modes before the exchange.
- **Cost:** None
- **Test:** `tests/process/test_foreign_directories.py::test_running_job_can_read_its_version_after_the_exchange`, which
  was an expected failure before the fix.
