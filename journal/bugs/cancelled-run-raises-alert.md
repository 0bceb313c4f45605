# A cancelled, refused or superseded push raises the critical alert `TreecastSendFailed`

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** The alert fires until the next run after `cancel`, after a push of revoked contents, and after "a newer sender has taken
  over".
- **Cause:** The status did not tell a cancellation from a failure. The monitor took the `generation` file for the failed run's generation,
  although a rival's run or a `revoke` raises it.
- **Fix:** The final status has the fields `cancelled` and `generation`, and the rule exempts `send_cancelled`. For an interrupted run, the
  `generation` record also keeps that run's own. A `version_conflict` exits with 1, and still raises the alert.
- **Cost:** Appended fields and a new metric; copies of the alert rules need the change.
- **Test:** `tests/process/test_monitor_alerts.py::test_cancelled_push_raises_no_alert`,
  `tests/process/test_monitor_alerts.py::test_refused_push_of_revoked_contents_raises_no_alert`,
  `tests/process/test_monitor_alerts.py::test_push_that_a_newer_sender_stopped_is_superseded`,
  `tests/process/test_monitor_alerts.py::test_cancelled_stream_raises_no_alert`. Both reproductions and their controls were rerun, and pass.
