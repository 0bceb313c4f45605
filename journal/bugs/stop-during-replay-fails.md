# Stopping a resumed pipeline while it repeats the spool counts as a failure, and blames `--input-offset`

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** A resume from offset 0 with correct input got SIGTERM. It exited with 1 in place of `--stop-exit-code`, and said "the input differs
  from the spooled stream at offset 2; check --input-offset". No bytes are lost.
- **Cause:** `StreamSendInput::begin_drain` compares a filter's early trailer with the spool, and the expected difference fails the drain.
- **Fix:** A comparison that fails while a pipeline's filters flush ends the stop normally. Nothing beyond the spool was
  taken at that point, and the next resume compares its input again.
- **Cost:** None
- **Test:** `tests/process/test_stop_during_replay.py::test_stop_of_a_pipeline_with_a_trailer_is_no_failure`. It passes once the replay is complete.
