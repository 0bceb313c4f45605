# `reports`, `status` and the monitor omit a `revoke` from a new state directory, even a failed one

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** The report is on disk, but nothing shows it until the next push.
- **Cause:** `list_sender_states` skipped a directory without a `transfer` record, which `revoke` never writes.
- **Fix:** `list_sender_states` lists a directory with any sign of a run: a report, a final status or a control socket. So `status` and
  `eject` also find a running `revoke` or `retire` there.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_revocation_from_a_new_state_directory_is_listed`.
  The reproduction and its control were rerun, and pass.
