# `systemctl stop` leaves a stream's unit in the state `failed`

- **Status:** fixed
- **Found by:** a tester, a model
- **Symptom:** The unit is listed by `systemctl --failed` after an ordinary stop.
- **Cause:** A stopped `stream` exits with 1, like a failed one.
- **Fix:** The unit passes `--stop-exit-code=4`, and counts that code as success. It still restarts after a signal that systemd has not sent. A stop
  that kills the producer exits with 1.
- **Cost:** One option.
- **Test:** `tests/process/test_stream_monitoring.py::test_stopped_unit_has_not_failed_and_a_killed_one_restarts` compares the exit code with the
  unit's settings. It passed ten times.
