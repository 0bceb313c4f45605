# The monitor counts no ejected members after a `revoke` that ejected some

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** `send_ejected_members` is 0 beside `delivered_with_ejections`, no alert fires, and `/status.json` shows the earlier push.
- **Cause:** The status that the monitor builds from the report lacked `ejected_count`, and `/status.json` bypassed that status.
- **Fix:** `query_send_status` builds the status of a `revoke` that missed members from its report, with the ejections, so `status`,
  `/status.json` and the metrics agree.
- **Cost:** None
- **Test:** `tests/process/test_monitor_alerts.py::test_ejection_by_a_revocation_is_counted`.
  The reproduction and its control were rerun, and pass.
