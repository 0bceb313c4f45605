# `reports`, `status` and the monitor omit a `revoke` from a new state directory, even a failed one

- **Status:** open
- **Found by:** the clients tester, a model
- **Symptom:** The report is on disk, but nothing shows it until the next push.
- **Cause:** `list_sender_states` skipped a directory without a `transfer` record, which `revoke` never writes.
- **Fix:** Not tried yet. List a directory that has reports or a control socket.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_revocation_from_a_new_state_directory_is_listed`.
