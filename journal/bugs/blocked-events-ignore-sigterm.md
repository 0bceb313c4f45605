# A sender whose `--events` pipe is not read ignores SIGTERM and `--deadline`

- **Status:** open
- **Found by:** the connectors tester, a model
- **Symptom:** The push is delivered and its report is written, but the sender prints no result and runs until SIGKILL.
- **Cause:** `SendRun::run` waits for the observer's thread without a timeout or the stop event, and that thread is
  blocked in `write_event`.
- **Fix:** Not tried yet. Make `write_event` poll the descriptor together with a stop flag, and report how many events
  were not written.
- **Cost:** None
- **Test:** `tests/process/test_event_output_faults.py::test_sigterm_stops_a_sender_whose_events_pipe_is_not_read`, run
  ten times. With an empty pipe, the sender exits.
