# If a producer pipes its stderr into a logger, what it flushes at a stop is not spooled, and a resume discards it

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** A script with `exec 2> >(sed ...)` and no pipeline on its output wrote `a`, `b` at SIGTERM, and `c` after the resume. Every `tail`
  printed `ac` and exited with 0. Only a producer that cannot repeat its output loses the bytes.
- **Cause:** The logger reads a pipe of the group and inherits the stream's pipe as its stdout, so `ProducerProcess::terminate_sources` takes it
  for the last filter of a pipeline, and all later output goes to `final-input`.
- **Fix:** A pipe that a process has as stderr beside another pipe as stdout, and that nobody has as stdout, is a
  logger's. Its reader is no filter. It gets no SIGTERM either, because the producer would otherwise die of SIGPIPE at
  its next message.
- **Cost:** A logger that ignores the end of its input is killed after 60 s.
- **Test:** `tests/process/test_pipeline_stop_output.py::test_flush_of_a_producer_with_a_logger_on_stderr_is_spooled`. It passes if the logger's
  stdout is `/dev/null`.
