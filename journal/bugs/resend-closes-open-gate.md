# Sending a label again closes its gate for a moment, or until a restart

- **Status:** fixed
- **Found by:** the storage and history testers, which are models
- **Symptom:** `wait` said that an intact version had changed.
- **Cause:** The directories were exchanged before the record named the new snapshot.
- **Fix:** If the gate is open on equal contents and permissions, the staged copy is discarded and the installed one is
  verified in place. A gate check repeats itself if the record has changed meanwhile.
- **Cost:** A repeated send under a new transfer hashes the version twice. A corrupt block of the installed copy is
  fetched again.
- **Test:** `tests/process/test_version_holds.py::test_repeated_send_leaves_an_intact_directory_in_place`. The
  reproduction scripts pass with the real binary.
