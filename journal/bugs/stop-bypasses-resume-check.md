# A restored sender that is stopped while it waits for a majority forks the stream at its next start

- **Status:** fixed
- **Found by:** the tester of the stream ends, a model
- **Symptom:** Members had confirmed `abcd`, and `tail` on a lagging member printed `abXXYY`. With a new key, the sender also kept running
  and accepting input, and ejected a member that had the confirmed bytes.
- **Cause:** `SendRun::run` drains the input even if the session has not accepted input yet, so it signs frames before the resume check.
  That check compares only the ends of the spools, and the next run's spool is no longer shorter than the members'.
- **Fix:** The sender drains its input only after the resume check has passed.
- **Cost:** None
- **Test:** `tests/process/test_stream_stops.py::test_restored_sender_that_is_stopped_without_a_majority_does_not_fork_the_stream`
