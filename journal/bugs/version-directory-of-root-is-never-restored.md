# A changed version is never restored if root owns its top directory, as after `cp -r` from another host

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** The gate stayed closed although two neighbours had the version. For the current version, each retry
  failed as `storage_error`, with "cannot set the mode of .../versions/v2: Operation not permitted" or "cannot set the
  time of".
- **Cause:** `ContentTree::prepare_repair` takes the top directory's owner for the receiver's user, so root's entries do
  not count as foreign. By reading, a rebuild cannot move that directory to another parent either, because that needs
  write access to it.
- **Fix:** Not tried yet. Compare owners with the effective user ID, and exchange the directory with a sibling.
- **Cost:** None
- **Test:** `tests/process/test_foreign_directory_rebuilds.py::test_version_directory_of_another_user_is_restored`, an
  expected failure. It passes if the receiver's user owns the directory.
