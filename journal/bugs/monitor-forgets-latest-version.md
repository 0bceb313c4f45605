# The monitor's latest version goes back when another push begins, and hosts with the newest data are shown as outdated

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** Members publish v2 in a failed push or a canary. After a cancelled push of v3, the latest version is v1.
- **Cause:** `compute_dataset_coverage` recognized a publication only while it was the member's latest transfer.
- **Fix:** The inventory reports the generation and scope of the earlier run that published `current`, which the receiver already stores
  with its latest transfer. This covers a canary's members too.
- **Cost:** Two appended inventory fields. Members of 0.3.0 do not send them.
- **Test:** `tests/process/test_monitor_alerts.py::test_latest_version_is_unchanged_by_a_push_that_nobody_published`.
  The reproduction and its control were rerun, and pass.
