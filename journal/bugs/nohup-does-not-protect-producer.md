# A hang-up ends a truncated stream as delivered

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** Under `nohup`, or with a piped producer that needs over 50 ms to exit, every `tail` exited with 0.
- **Cause:** The terminal's SIGHUP reached the producer, while the sender took it for a reload.
- **Fix:** A COMMAND has its own session. For a pipe, an end of file within 60 s of a SIGHUP that changed no roster leaves the stream
  unfinished. A pipe carries no exit code, so a producer that needs longer still looks like one that has ended.
- **Cost:** A COMMAND cannot open `/dev/tty`. A pipe that really ends within that minute needs `--end`.
- **Test:** `tests/process/test_stream_ends.py::test_end_of_a_pipe_after_sighup_leaves_the_stream_unfinished` and
  `test_signal_to_the_senders_process_group_does_not_reach_its_producer`
