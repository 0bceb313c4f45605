# A stop silently loses the filters' buffers if the producer's whole pipeline runs under `timeout`

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** `timeout 300 sh -c 'produce | filter'` was stopped and ended. Every `tail` printed `a` in place of `abc.`, and exited with 0.
- **Cause:** `ProducerProcess::terminate_sources` signals every process that is no filter, and `timeout` forwards SIGTERM to its process group.
- **Fix:** If an ancestor of a spared filter has a handler for SIGTERM, the ancestors that are no stage of the pipeline
  are suspended, and get the signal once the filters have exited. Only delaying their signal was rejected: a shell loop
  would start the pipeline again meanwhile.
- **Cost:** If the sender is killed during such a stop, those processes stay suspended. The packaged unit ends them.
- **Test:** `tests/process/test_pipeline_stop_limits.py::test_end_includes_the_buffered_output_of_a_wrapped_pipeline`. It passes with `env`.
