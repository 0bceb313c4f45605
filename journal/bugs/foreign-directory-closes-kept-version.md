# A directory that root creates in an earlier version, such as `__pycache__`, keeps that version's gate closed

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** The receiver rebuilds the version of its latest transfer in that case, but no other kept version.
- **Cause:** The auditor calls `ContentTree::remove_differences`, which cannot empty another user's directory. Only `DatasetSink` can rebuild a version.
- **Fix:** The auditor links or copies the files into a new directory, syncs it, exchanges the two and re-hashes the
  version. The replaced directory stays while a job holds it.
- **Cost:** None
- **Test:** `tests/process/test_blocked_repairs.py::test_earlier_version_with_a_directory_of_root_is_restored`, ten
  times.
