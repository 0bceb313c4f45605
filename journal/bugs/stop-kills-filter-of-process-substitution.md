# A stop silently loses the buffer of a filter that reads its pipe by name, as in `filter <(produce)`

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** The stream was stopped and ended. `tail` printed `a` in place of `abc.`, and exited with 0.
- **Cause:** `list_group_processes` examines only descriptor 0 for a filter's input.
- **Fix:** Not tried yet. Examine the other readable pipes too, without taking a parent that reads its child's output,
  or its own wake-up pipe, for a filter.
- **Cost:** None
- **Test:**
  `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_a_filter_of_a_process_substitution`, an
  expected failure. It passes if the pipe is stdin.
