# On a replacement sender, refused nightly pushes never raise `TreecastPushMissing`

- **Status:** open
- **Found by:** the clients tester, a model
- **Symptom:** With a new state directory and a source that is not mounted, no alert fires after 27 hours.
- **Cause:** The rule needed `send_last_delivery_timestamp_seconds`, which exists only after a delivery from this state directory.
- **Fix:** Not tried yet. Also fire for a dataset that members hold and that lacks this series for 26 hours.
- **Cost:** None
- **Test:** `tests/process/test_monitor_alerts.py::test_dataset_that_this_state_never_delivered_raises_an_alert_until_it_is_retired`.
