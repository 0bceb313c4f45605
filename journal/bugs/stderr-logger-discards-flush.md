# If a producer pipes its stderr into a logger, what it flushes at a stop is not spooled, and a resume discards it

- **Status:** open
- **Found by:** the resume tester, a model
- **Symptom:** A script with `exec 2> >(sed ...)` and no pipeline on its output wrote `a`, `b` at SIGTERM, and `c` after the resume. Every `tail`
  printed `ac` and exited with 0. Only a producer that cannot repeat its output loses the bytes.
- **Cause:** The logger reads a pipe of the group and inherits the stream's pipe as its stdout, so `ProducerProcess::terminate_sources` takes it
  for the last filter of a pipeline, and all later output goes to `final-input`.
- **Fix:** Not tried yet. In `list_group_processes`, do not count a pipe that its writers have only as descriptor 2.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_output.py::test_flush_of_a_producer_with_a_logger_on_stderr_is_spooled`. It passes if the logger's
  stdout is `/dev/null`.
