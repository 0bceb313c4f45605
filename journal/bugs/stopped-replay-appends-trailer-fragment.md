# If a resumed pipeline is stopped just before it has repeated the spool, `--end` appends a fragment of its filter's trailer

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** The spool had `abcd`. A resume from offset 0 was stopped after `ab`, and its filter added `TRAILER`. After `--end`, every `tail`
  printed `abcdAILER` and exited with 0.
- **Cause:** `StreamSendInput::save_final_input` omits the flushed bytes below the spooled offset without comparing them with the spool.
- **Fix:** Flushed bytes below the spooled offset go through the spool's comparison, and the rest is saved only after
  that has passed. Otherwise the earlier file stays.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_limits.py::test_stop_during_a_replay_adds_nothing_that_differs_from_the_spool`. It passes with a longer spool.
