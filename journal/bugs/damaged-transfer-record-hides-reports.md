# A damaged `transfer` record hides a dataset's intact reports

- **Status:** open
- **Found by:** the records tester, a model
- **Symptom:** After one flipped bit, `reports` prints nothing and exits with 0, and `status` says that there are no sends.
- **Cause:** `list_sender_states` skipped the directory.
- **Fix:** Not tried yet. List the directory without its record.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_damaged_transfer_record_hides_neither_reports_nor_status`.
