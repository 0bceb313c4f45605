# A damaged `transfer` record hides a dataset's intact reports

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** After one flipped bit, `reports` prints nothing and exits with 0, and `status` says that there are no sends.
- **Cause:** `list_sender_states` skipped the directory.
- **Fix:** A directory whose record is damaged or unreadable is listed with its reports and its final status.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_damaged_transfer_record_hides_neither_reports_nor_status`.
  The reproduction and its control were rerun, and pass.
