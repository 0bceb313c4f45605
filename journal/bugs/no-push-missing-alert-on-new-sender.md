# On a replacement sender, refused nightly pushes never raise `TreecastPushMissing`

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** With a new state directory and a source that is not mounted, no alert fires after 27 hours.
- **Cause:** The rule needed `send_last_delivery_timestamp_seconds`, which exists only after a delivery from this state directory.
- **Fix:** Without a delivery in the state directory, the metric is the start time of the latest delivery that members have recorded, which
  is its generation. A rule with `for: 26h` would restart at each failed scrape.
- **Cost:** A generation that is ahead of the clock delays the alert by as much.
- **Test:** `tests/process/test_monitor_alerts.py::test_dataset_that_this_state_never_delivered_raises_an_alert_until_it_is_retired`.
  The reproduction and its control were rerun, and pass.
