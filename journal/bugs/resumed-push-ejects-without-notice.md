# A member that was ejected before a restart of the sender, or a reload, gets no notice

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The member started after the verdict, and its `ejection_reason` stayed null.
- **Cause:** Neighbours got their copies once, and lost them when a new generation restarted their sessions.
- **Fix:** The sender gives the neighbours each unacknowledged notice again at the verdict.
- **Cost:** Up to nine more packets for each unacknowledged notice.
- **Test:** `tests/process/test_ejection_notices.py::test_neighbours_that_restart_before_the_verdict_pass_the_notice_on`. The reproduction with real processes passed once.
