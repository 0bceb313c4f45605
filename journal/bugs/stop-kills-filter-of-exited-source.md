# A stop silently loses the rest of a pipeline's output if its first stage has already exited

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** `produce | filter` was stopped after `produce` had exited, while the filter still worked on its input.
  After `--end`, `tail` printed `a` in place of `abc.`, and exited with 0. The report named no loss. A loop of batches,
  such as `fetch | xz`, is in that state at the end of each batch.
- **Cause:** `list_group_processes` takes a process for a filter only if its stdin pipe has a live writer, so this one
  gets SIGTERM at once.
- **Fix:** `plan_stop` assigns every process one role: source, spared process or wrapper. A process whose stdin is a
  pipe is a filter, with or without a writer. If its input is closed, no process gets SIGTERM until it has exited, and
  its ancestors are suspended so that they start no further batch. Its output is that of an uninterrupted run, so it is
  spooled. After 30 s or 32 MiB it counts as a source, and the report's error says so. A named FIFO without a writer in
  the session still makes no filter, because its writer is usually another service; the stop reports a loss for its
  reader.
- **Cost:** A source whose stdin is a closed pipe, as with a here-document or `echo query | produce`, cannot be told
  from a filter. Its stop takes 30 s and exits with 1. Its output is still spooled. No rule can do better without a
  loss: `echo q | sh -c 'read q; printf a; sleep N; printf b'` has the same descriptors, counters and children during
  the sleep whether it is a filter with N = 2 or a source with N = 3600. A SIGTERM handler is no sign either, because
  `gzip` and `xz` have one.
- **Test:** `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_a_slow_filter` fails without
  the fix, and passed ten times. That file also covers loops of batches, a resume, and the limit.
