# One undeletable entry silently stops all deletion, and the disk fills

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** After root had created a directory in one version, every later version stayed in `trash`.
- **Cause:** The first error ended the pass, and was discarded.
- **Fix:** Errors are caught for each entry, version and log. `status` and the log name what remains. A version without
  a label directory is retired too.
- **Cost:** None
- **Test:** `tests/process/test_version_holds.py::test_undeletable_entry_is_reported_and_keeps_no_other_file`. The
  reproduction scripts pass with the real binary.
