# A stream whose producer keeps failing raises no alert

- **Status:** fixed
- **Found by:** a tester, a model
- **Symptom:** The unit restarts it every 10 s, and no rule fired.
- **Cause:** `TreecastSendFailed` needs two minutes in a failed state, and each restart resets that.
- **Fix:** The monitor exports `send_recent_failures`, and `TreecastStreamFailingRepeatedly` fires at three in an hour.
- **Cost:** One metric and one rule.
- **Test:** `tests/process/test_stream_monitoring.py::test_producer_that_keeps_failing_raises_an_alert_while_it_runs`. It fails without the fix, and
  passed ten times.
