# A stop discards the buffer of a process that reads several pipes, its own child's output or another service's FIFO, and only the log warns of it

- **Status:** open
- **Found by:** the streams fixer, and reproduced by the stop tester, both models
- **Symptom:** Such a process had read `abc` and written `a`. After a stop and `--end`, `tail` printed `a`, and exited
  with 0. The log had a warning, but the report's error was that of any other stop.
- **Cause:** `find_input` finds no single input for it, so `plan_stop` counts it as a source, and it gets SIGTERM.
- **Fix:** Not tried yet. Sparing it could omit bytes in the middle of the stream. The report's error should name the
  process, as it does for a killed filter.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_inputs.py::test_buffer_of_a_pipe_reader_is_kept_or_reported`, an expected
  failure. It passes with one pipe that is read by name.
