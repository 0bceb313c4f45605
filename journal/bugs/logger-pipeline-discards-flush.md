# If a producer's stderr goes to a logger of two stages, a resume discards what the producer flushed at a stop

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** A script with `exec 2> >(cat | sed ...)` wrote `a`, `b` at SIGTERM, and `c` after the resume. Every `tail` printed `ac` and
  exited with 0. Only a producer that cannot repeat its output loses the bytes.
- **Cause:** `list_group_processes` takes only the first stage for a logger. The second inherits the stream's pipe, and counts as the last filter.
- **Fix:** The reader of a pipe that only loggers write is a logger too.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_limits.py::test_flush_of_a_producer_with_a_pipeline_on_stderr_is_spooled`. It passes with one stage.
