# A member that starts with an unreadable desired state is ejected from a push that ends within a second

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** The member was ejected as `storage_error`, with "cannot read .../desired/dataset-NAME: Input/output
  error", and caught up afterwards. It is delivered if the same bytes have changed instead.
- **Cause:** By reading: up to five saves read the file again before one replaces it. `DatasetSink::publish` calls
  `load_intact_state_file` meanwhile, and its error fails the replica.
- **Fix:** A member defers its publications until its first save has ended, and those of a new version until it has recovered or replaced the file.
- **Cost:** Such a member publishes up to 5 s later.
- **Test:** `tests/process/test_recovery_after_io_errors.py::test_damaged_desired_state_ejects_no_member`, which was an expected failure.
