# After a refused `revoke`, `status` shows the delivered dataset as `interrupted`, which raises a critical alert

- **Status:** fixed
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** `revoke` of the fleet's version, or of a mistyped label, exits with 2 and changes nothing. Until the dataset's next run, `status`
  shows that label as `interrupted` instead of the last push's result. `TreecastSendFailed` matches that state.
- **Cause:** `SendRun::start_session` stores the status that a killed withdrawal leaves. After a usage error, `SendRun::run` throws before it
  stores a report, so `load_interrupted_withdrawal` takes the run for a killed one.
- **Fix:** A refused `revoke` or `retire` restores the withdrawal status that it found, so that an earlier killed one
  stays visible.
- **Cost:** None
- **Test:** `tests/process/test_refused_withdrawal_status.py::test_refused_revoke_keeps_the_status_of_the_delivered_push`. Its assertion holds
  with release 0.3.0.
