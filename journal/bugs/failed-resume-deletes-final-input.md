# A failed or refused resume deletes what a stopped pipeline had flushed, so a later `--end` or `--end-previous` silently truncates the stream

- **Status:** open
- **Found by:** the resume tester, a model
- **Symptom:** A pipeline was stopped with `a` spooled and `bc.` flushed. A resume spooled nothing, because its producer failed or its input
  differed. After `--end`, every `tail` printed `a` and exited with 0.
- **Cause:** `StreamSendInput::start_input` deletes `final-input` as soon as the producer starts, before it has repeated any byte.
- **Fix:** Not tried yet. Delete the file only when the resumed run spools a byte beyond its offset, or ends the stream.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_output.py::test_resume_that_spools_nothing_keeps_the_flushed_output`. Without the resume,
  `test_end_includes_the_buffered_output_of_a_wrapped_source[env]` passes.
