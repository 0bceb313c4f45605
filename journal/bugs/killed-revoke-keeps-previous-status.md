# After a `revoke` or `retire` is killed, `status` shows the previous run as delivered

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** The operator saw no sign that the withdrawal was incomplete.
- **Cause:** A withdrawal keeps the latest push's status, and stored nothing of its own before its report.
- **Fix:** It stores `withdrawal-status.json` when it begins. `status` and the monitor show that as `interrupted` until
  the run's report exists or another run begins. By reading, a failed write of the sender's `desired-state` was never
  repeated; it now is.
- **Cost:** One more file for each `revoke` and `retire`.
- **Test:** `tests/process/test_interrupted_withdrawal.py::test_killed_withdrawal_is_shown_until_the_next_run`, ten
  times.
