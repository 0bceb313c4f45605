# If a stage of a producer's pipeline runs under `timeout` or job control, a stop loses the filter's buffer or puts its trailer into the stream

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** `produce | timeout 300 filter` was stopped and resumed at the spooled offset. Every `tail` printed `abc.ef.` in place of
  `abcdef.`, and exited with 0. `timeout 300 produce | filter` was stopped and ended, and every `tail` printed `a` in place of `abc.`.
- **Cause:** `list_group_processes` and `ProducerProcess::signal_group` cover only the COMMAND's process group, and `timeout` and `set -m` create
  other groups. An unseen filter's output at its early end of file is spooled as ordinary input. A filter with an unseen source gets SIGTERM.
- **Fix:** The COMMAND leads a session, so the sender lists that session's processes, and signals each of its process
  groups. A process that creates a session of its own is still outside; the sender waits 5 s for its output.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_output.py::test_resume_discards_the_trailer_of_a_wrapped_filter` and
  `tests/process/test_pipeline_stop_output.py::test_end_includes_the_buffered_output_of_a_wrapped_source`. Both pass with `env` in place of `timeout`.
