# `TreecastMembersEjected` does not fire after a canary, and never ends after a `retire`

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** A canary ejects a member two hours after the nightly push. `send_ejected_members` is 1, and no alert fires.
- **Cause:** The rule measured its hour from the latest delivery to the whole roster.
- **Fix:** The rule uses the new metric `send_last_verdict_timestamp_seconds`.
- **Cost:** A new metric; copies of the alert rules need the change.
- **Test:** `tests/process/test_monitor_alerts.py::test_ejection_alert_lasts_an_hour_from_the_latest_verdict`.
  The reproduction and its control were rerun, and pass.
