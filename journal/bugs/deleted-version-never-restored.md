# A deleted version, record or `current` goes unnoticed, and `status` says complete

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `wait` timed out although the transfer was complete.
- **Cause:** `wait` requested a check only after it had taken a hold, and the timer looked only for damage marks.
- **Fix:** `wait` and `verify` request the check in these cases too, and the 30 s timer tests that the directory,
  record, snapshot and `current` exist. A missing `transfers` directory is created again.
- **Cost:** None
- **Test:** `tests/process/test_known_damage.py::test_running_receiver_restores_a_deleted_version`. The reproduction
  scripts pass with the real binary.
