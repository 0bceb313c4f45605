# A sender whose `--events` pipe is not read ignores SIGTERM and `--deadline`

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** The push is delivered and its report is written, but the sender prints no result and runs until SIGKILL.
- **Cause:** `SendRun::run` waits for the observer's thread without a timeout or the stop event, and that thread is
  blocked in `write_event`.
- **Fix:** `EventWriter` writes on a thread of its own, which the sender abandons one second after a signal or
  `--deadline`. That thread also opens a FIFO that has no reader yet, which blocked the start.
- **Cost:** Events that the pipe has not taken one second after a signal or `--deadline` are dropped.
- **Test:** `tests/process/test_event_output_faults.py::test_sigterm_stops_a_sender_whose_events_pipe_is_not_read`,
  `::test_deadline_stops_a_sender_whose_events_pipe_has_no_reader` and
  `::test_late_reader_of_the_events_pipe_gets_every_event`, ten times.
