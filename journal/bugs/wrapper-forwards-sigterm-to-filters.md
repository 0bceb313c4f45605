# A stop silently loses the filters' buffers if the producer's whole pipeline runs under `timeout`

- **Status:** open
- **Found by:** the resume tester, a model
- **Symptom:** `timeout 300 sh -c 'produce | filter'` was stopped and ended. Every `tail` printed `a` in place of `abc.`, and exited with 0.
- **Cause:** `ProducerProcess::terminate_sources` signals every process that is no filter, and `timeout` forwards SIGTERM to its process group.
- **Fix:** Not tried yet. Signal the ancestors of a spared filter only after it has exited, or keep them stopped until then.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_limits.py::test_end_includes_the_buffered_output_of_a_wrapped_pipeline`. It passes with `env`.
