# A stop discards and reports what a producer flushes at SIGTERM if the producer has a child process, even a tunnel that writes no output

- **Status:** open
- **Found by:** the tester of the producer's stop, a model
- **Symptom:** The stop exits with 1, and `--end` ends the stream without the flush, possibly inside a record. In `produce | gzip`, the buffer and trailer of `gzip` are dropped too.
  A resume repeats the output. Release 0.3.0 keeps no flush at all.
- **Cause:** `add_trapping_shells` takes every terminated descendant other than `sleep` for an interrupted command, after which the parent's output could leave a gap.
- **Fix:** Tried and undone: keeping the output unless a terminated child shares the program's stdout let a program
  append the truncated output that it had captured from a child, and then its next command's. The sender cannot tell a
  helper from a command whose result the program needs, so it drops the output and reports that.
- **Cost:** None
- **Test:** `tests/process/test_stop_with_helper_process.py::test_end_includes_the_flush_of_a_producer_with_a_helper`, whose control has no helper.
