# With `--no-hard-links`, a `__pycache__` of root on every member closes the intact current version on all of them

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** Root created one directory in the current version on each of three members without reflinks. All stayed
  in the state `receiving` with 0 B durable, and `wait` timed out after 45 s. With hard links, the same happened if the
  file also had another mode or time. An earlier version is restored in each case.
- **Cause:** `DatasetSink` rebuilds a version in an empty staging directory, which `seed_tree` fills only by links and
  clones. It asks the neighbours for the rest, and they serve only their own staging directories. The intact files in
  `versions/LABEL` are not read.
- **Fix:** A rebuild copies each readable file that it could not link or clone from `versions/LABEL`, and verifies the copy like any stored
  file. A copy gets its name only when it is complete.
- **Cost:** The copies take local reads and one sync each, in place of fetches.
- **Test:** `tests/process/test_foreign_directory_rebuilds.py::test_directory_of_root_is_removed_from_all_members_at_once` and
  `::test_file_with_another_mode_survives_a_rebuild`.
