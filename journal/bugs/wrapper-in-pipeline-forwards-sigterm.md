# A stop silently loses the filters' buffers if a pipeline under `timeout` feeds another filter

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** `timeout 300 sh -c 'produce | filter' | cat` was stopped and ended. `tail` printed `a` in place of
  `abc.`, and exited with 0. A producer that skips to its offset with a last stage `tail -c` has that form.
- **Cause:** `find_wrappers` omits an ancestor with `feeds_filter`. `timeout` therefore gets SIGTERM, and forwards it to
  its process group.
- **Fix:** Every ancestor of a filter is suspended until the filters below it have exited, whether or not it has a
  handler. It does not wait for a filter that reads its output. Each is resumed separately, so the next stage then sees
  the end of its input.
- **Cost:** None
- **Test:**
  `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_a_wrapped_pipeline_that_feeds_a_filter`
  fails without the fix, and passed ten times.
