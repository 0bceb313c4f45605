# A stop silently loses the filters' buffers if a pipeline under `timeout` feeds another filter

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** `timeout 300 sh -c 'produce | filter' | cat` was stopped and ended. `tail` printed `a` in place of
  `abc.`, and exited with 0. A producer that skips to its offset with a last stage `tail -c` has that form.
- **Cause:** `find_wrappers` omits an ancestor with `feeds_filter`. `timeout` therefore gets SIGTERM, and forwards it to
  its process group.
- **Fix:** Not tried yet. Do not signal such an ancestor until the filters below it have exited. If it is suspended, it
  must then be resumed first, because it keeps the next stage's stdin open.
- **Cost:** None
- **Test:**
  `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_a_wrapped_pipeline_that_feeds_a_filter`,
  an expected failure. It passes with `env`. It is not strict, because the forwarded signal must come within 2 s.
