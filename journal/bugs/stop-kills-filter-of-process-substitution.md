# A stop silently loses the buffer of a filter that reads its pipe by name, as in `filter <(produce)`

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** The stream was stopped and ended. `tail` printed `a` in place of `abc.`, and exited with 0.
- **Cause:** `list_group_processes` examines only descriptor 0 for a filter's input.
- **Fix:** If stdin is no pipe, a process's input is the one pipe that it reads by name: the pipe has a second
  descriptor, is named as `/dev/fd/N` in the arguments, or is a named FIFO that the session writes. A process with
  several such pipes, or with a pipe from its own child, is a source: early ends of `cat <(a) <(b)` would omit bytes in
  the middle of the stream, and a parent may continue after its child. The sender logs a warning if such a process does
  not handle SIGTERM.
- **Cost:** None
- **Test:**
  `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_a_filter_of_a_process_substitution`
  fails without the fix, and passed ten times.
