# If root creates a directory in a version twice while one job runs, the gate stays closed until that job ends

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** A job held the version, and root wrote `__pycache__/module.pyc` into it, as a Python job of root does.
  The receiver rebuilt the version. After a second such write, `wait` timed out, for the current version and for an
  earlier one.
- **Cause:** The first rebuild leaves the replaced copy in the log's only staging directory, where the job's lock keeps
  it. `rebuild_version_directory` and `DatasetSink::prepare_tree` need that path, and throw if
  `retire_staging_directory` fails.
- **Fix:** A held copy moves to an empty log directory of its own, where it still counts as a hold and is cleaned up
  after the job.
- **Cost:** None
- **Test:** `tests/process/test_foreign_directories.py::test_second_directory_of_root_is_removed`, which was an expected
  failure before the fix.
