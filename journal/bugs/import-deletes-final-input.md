# A take-over that imports a stream silently deletes what a stopped pipeline had flushed into the state directory

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** A pipeline was stopped with `a` spooled and `bc.` flushed. A standby ran the first step of a take-over and added nothing. After
  `--take-over --end` on the first host, every `tail` printed `a` and exited with 0, and there was no `unsent-N`.
- **Cause:** The import replaces the transfer's directory. `StreamImporter::keep_unsent_input` looks only at the spool, not at `final-input`.
- **Fix:** The file is carried over if the imported log ends where the spool did, on the same branch. It is set aside with a spool that is abandoned,
  and discarded if a resumed producer has continued the stream.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_output.py::test_take_over_keeps_the_flushed_output_of_its_state_directory` was an expected failure, and
  now passes.
