# An unreadable `synced` record stops every resume and `--take-over` of a stream with that state directory

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** `stream` exited with 1 and "cannot read .../ID.synced: Input/output error", which names no remedy. It
  resumes if the same bytes have changed instead.
- **Cause:** `SpoolFiles::require_readable_records` requires `synced` too, although only the checkpoint has the keys and
  take-overs. An unreadable `transfer`, `notices` or segment also lacks the remedy that the error for changed bytes
  names.
- **Fix:** A sender requires only its checkpoint to be readable. For an unreadable `transfer`, `notices` or segment it
  still stops, as for damage, with the path and the read error.
- **Cost:** None
- **Test:** `tests/process/test_recovery_after_io_errors.py::test_damaged_synced_end_of_a_sender_stops_no_resume`, which
  was an expected failure before the fix.
