# `--min-rate` often fails to eject a member that loses 30% to 45% of its packets, so a stream runs at that member's rate

- **Status:** open
- **Found by:** the second history tester, a model
- **Symptom:** At 40% loss, one member of five ran at about 1 Mbit/s under `--min-rate 4mbit`, and was still a member after 45 s. Once `--buffer` was full, all members ran at its rate instead of 16 Mbit/s. It shows by relay and with a group.
- **Cause:** The floor counts only while `ProgressMonitor::is_slow` holds, and one other sample restarts the window. That test uses the median stripe's backlog. Under loss most stripes have all that they may request while a few trail, so the backlog is zero although megabytes are missing.
- **Fix:** Not tried yet. Count data as available if any stripe's parent holds missing bytes, and let a short interruption pause the window instead of restarting it.
- **Cost:** None
- **Test:** `tests/process/test_rate_floor_evasion.py::test_stream_ejects_a_lossy_member_below_the_floor`. It passes with a link of 4 Mbit/s instead of the loss. The mark is not strict, because the losses are random: it showed the bug in 8 of 10 runs.
