# A failed or refused resume deletes what a stopped pipeline had flushed, so a later `--end` or `--end-previous` silently truncates the stream

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** A pipeline was stopped with `a` spooled and `bc.` flushed. A resume spooled nothing, because its producer failed or its input
  differed. After `--end`, every `tail` printed `a` and exited with 0.
- **Cause:** `StreamSendInput::start_input` deletes `final-input` as soon as the producer starts, before it has repeated any byte.
- **Fix:** The file is deleted just before the resumed run stores its first new byte, or the stream's end. Input that
  only repeats the spool, or differs from it, leaves the file.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_output.py::test_resume_that_spools_nothing_keeps_the_flushed_output`. Without the resume,
  `test_end_includes_the_buffered_output_of_a_wrapped_source[env]` passes.
