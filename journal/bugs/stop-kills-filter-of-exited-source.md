# A stop silently loses the rest of a pipeline's output if its first stage has already exited

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** `produce | filter` was stopped after `produce` had exited, while the filter still worked on its input.
  After `--end`, `tail` printed `a` in place of `abc.`, and exited with 0. The report named no loss. A loop of batches,
  such as `fetch | xz`, is in that state at the end of each batch.
- **Cause:** `list_group_processes` takes a process for a filter only if its stdin pipe has a live writer, so this one
  gets SIGTERM at once.
- **Fix:** Not tried yet. Take every process for a filter whose stdin is a pipe other than the sender's own stdin.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_a_slow_filter`, an expected
  failure. It passes while the source runs. It is not strict, because the stop must come within 2 s.
