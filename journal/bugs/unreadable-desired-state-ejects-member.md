# A member that starts with an unreadable desired state is ejected from a push that ends within a second

- **Status:** open
- **Found by:** the gate tester, a model
- **Symptom:** The member was ejected as `storage_error`, with "cannot read .../desired/dataset-NAME: Input/output
  error", and caught up afterwards. It is delivered if the same bytes have changed instead.
- **Cause:** By reading: up to five saves read the file again before one replaces it. `DatasetSink::publish` calls
  `load_intact_state_file` meanwhile, and its error fails the replica.
- **Fix:** Not tried yet. Defer the publication until the record is replaced.
- **Cost:** None
- **Test:** `tests/process/test_recovery_after_io_errors.py::test_damaged_desired_state_ejects_no_member`, an expected
  failure. It passes with changed bytes. The publication races with the replacement, so the mark is not strict.
