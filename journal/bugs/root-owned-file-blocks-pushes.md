# A file that root has replaced is never restored, and fails every later push

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** The repair and later pushes failed with "Permission denied".
- **Cause:** The repair assumed that the receiver owns each entry, and seeding assumed that it can open each base file.
- **Fix:** A file of another owner is replaced with a copy, or removed if it is unreadable. Seeding skips a file that it
  cannot open. If another user's directory is in the way, the version is rebuilt in a staging directory that is seeded
  from it.
- **Cost:** A `rebuild` file in the log directory during a rebuild.
- **Test:** `tests/process/test_known_damage.py::test_file_that_root_has_replaced_is_restored` and
  `test_version_with_a_directory_of_root_is_rebuilt_without_a_neighbour`. The reproduction scripts pass with the real
  binary.
