# A resume whose input differs from the spool still deletes what a stopped pipeline had flushed, if it continues or ends before the comparison

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** With `a` spooled and `bc.` flushed, a resume with `XYZ` from offset 0 was refused. After `--end`, every `tail` printed `a`
  and exited with 0. The input `X` does the same if the comparison takes over 20 ms, as on a loaded host.
- **Cause:** `StreamSendInput` deletes `final-input` once `SpoolSource` has buffered a new byte or the end, before it has compared the overlap.
- **Fix:** The file is deleted only once the input that repeats the spool has proved equal to it, and before the next
  commit. The same holds for an input that ends.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_limits.py::test_input_that_is_refused_after_a_slow_comparison_keeps_the_flushed_output`. It passes with
  `printf X; exec sleep 20`.
