# A stopped stream silently loses what its producer's pipeline has buffered, or what it writes over 5 s after SIGTERM

- **Status:** fixed
- **Found by:** a model that fixed [the earlier loss](stop-drops-producer-output.md)
- **Symptom:** `(printf abc; sleep 300) | filter` was stopped and its stream ended. Every `tail` printed `a` and exited with 0. A flush after 7 s was
  lost too.
- **Cause:** SIGTERM went to the whole process group, which killed the filters with their buffers. SIGKILL followed after 5 s, without a message.
- **Fix:** A pipeline's filters get no SIGTERM, and exit at the end of their input. What a filter writes at an early end of file, such as a
  compressor's trailer, can differ from a replay. That output is therefore stored in `final-input`: `--end` and `--end-previous` append it, and a
  resume discards it. A producer has 60 s to exit. One that still runs then, or writes over 64 MiB, must be killed, and the report's error says so.
- **Cost:** A stop can take 60 s. One new file in the state directory.
- **Test:** `tests/process/test_producer_stop.py::test_end_includes_what_a_stopped_pipeline_had_buffered` and
  `tests/process/test_producer_stop.py::test_stopped_sender_waits_for_a_slow_flush` fail without the fix, and passed ten times.
  `tests/process/test_producer_stop.py::test_resumed_pipeline_replaces_the_output_of_its_early_end` is the control.
