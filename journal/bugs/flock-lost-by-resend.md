# Sending a label again voids a job's `flock`, and its files are deleted

- **Status:** fixed
- **Found by:** the storage and decisions testers, which are models
- **Symptom:** Two pushes after the repeated send, the locked version was gone.
- **Cause:** The new transfer exchanged the directories, and clean-up tested only the new one.
- **Fix:** An intact directory is no longer exchanged. The exchange of a damaged one is recorded beside the label, and
  `is_version_held` tests the label, the directory and every replaced copy.
- **Cost:** One empty file for each exchange.
- **Test:** `tests/process/test_version_holds.py::test_flock_outlasts_a_repeated_send`. The reproduction scripts pass with the real binary.
