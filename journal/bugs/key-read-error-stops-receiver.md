# One read error in the key file at SIGHUP stops the receiver

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** The receiver exits with 1: "cannot read receiver.key: Input/output error".
- **Cause:** `reload_keys` caught only `UsageError`.
- **Fix:** It catches `Error`. The reload of the fan-out daemon's link configuration had the same mistake.
- **Cost:** None
- **Test:** `tests/process/test_key_read_errors.py::test_read_error_at_a_reload_keeps_the_previous_keys`.
  The reproduction and its control were rerun, and pass.
