# After one read error on a report, the monitor omits that verdict until it is restarted

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** After one `EIO`, the page lacks the verdict, and `send_last_delivery_timestamp_seconds`, on which
  `TreecastPushMissing` depends, keeps the previous push's time. `monitor_errors` is 0.
- **Cause:** `HistoryReader::read_histories` cached the empty result of a failed `load_verdict`.
- **Fix:** Only reports that were read are cached. One whose read fails is counted in `monitor_errors`.
- **Cost:** None
- **Test:** `tests/process/test_monitor_read_errors.py::test_verdict_is_shown_once_its_report_is_readable`, run ten
  times. Without the error, the verdict is shown.
