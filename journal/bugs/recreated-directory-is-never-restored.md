# If root recreates an empty directory of a version, the gate stays closed and `rollback` ejects the member

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** After `rmdir` and `mkdir` as root, `wait` timed out, for the current version and for an earlier one. A
  directory that root owned and had touched did the same, and `rollback` then ejected the member as `storage_error`,
  with "cannot set the time of ...: Operation not permitted".
- **Cause:** `ContentTree::prepare_repair` replaces another user's files but not its directories, and only an error in
  `prepare_repair` or `remove_differences` starts a rebuild. If nothing must be removed, the `EPERM` comes later, from
  `TreeSnapshot::finish_entry`, at every retry.
- **Fix:** `prepare_repair` sets the mode of another user's directory whose attributes differ. That fails with `EPERM`,
  which starts the rebuild.
- **Cost:** None
- **Test:** `tests/process/test_foreign_directories.py::test_recreated_empty_directory_is_restored`, which was an
  expected failure before the fix.
