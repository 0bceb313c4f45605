# A cancelled, refused or superseded push raises the critical alert `TreecastSendFailed`

- **Status:** open
- **Found by:** the clients tester, a model
- **Symptom:** The alert fires until the next run after `cancel`, after a push of revoked contents, and after "a newer sender has taken
  over".
- **Cause:** The status did not tell a cancellation from a failure. The monitor took the `generation` file for the failed run's generation,
  although a rival's run or a `revoke` raises it.
- **Fix:** Not tried yet. Store both facts with the run.
- **Cost:** None
- **Test:** `tests/process/test_monitor_alerts.py::test_cancelled_push_raises_no_alert`,
  `tests/process/test_monitor_alerts.py::test_refused_push_of_revoked_contents_raises_no_alert`,
  `tests/process/test_monitor_alerts.py::test_push_that_a_newer_sender_stopped_is_superseded`.
