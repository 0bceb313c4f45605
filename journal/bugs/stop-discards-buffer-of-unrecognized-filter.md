# A stop discards the buffer of a process that reads several pipes, its own child's output or another service's FIFO, and only the log warns of it

- **Status:** fixed
- **Found by:** the streams fixer, and reproduced by the stop tester, both models
- **Symptom:** Such a process had read `abc` and written `a`. After a stop and `--end`, `tail` printed `a`, and exited
  with 0. The log had a warning, but the report's error was that of any other stop.
- **Cause:** `find_input` finds no single input for it, so `plan_stop` counts it as a source, and it gets SIGTERM.
- **Fix:** Such a process still gets SIGTERM, because the early end of one of its inputs could leave a gap. The stop now
  exits with 1 and its report's error names the process. `final-input` stores that error, which `--end` and
  `--end-previous` log. The same holds for a filter whose descriptors are unreadable. A process that handles SIGTERM is
  trusted to flush, unless it reads a pipe as its stdin or by name.
- **Cost:** The stop of a source that reads its child's output and has no SIGTERM handler exits with 1 in spite of
  `--stop-exit-code`, even if it had buffered nothing.
- **Test:** `tests/process/test_pipeline_stop_inputs.py::test_buffer_of_a_pipe_reader_is_kept_or_reported` fails without
  the fix, and passed ten times.
