# `--min-rate` often fails to eject a member that loses 30% to 45% of its packets, so a stream runs at that member's rate

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** At 40% loss, one member of five ran at about 1 Mbit/s under `--min-rate 4mbit`, and was still a member after 45 s. Once `--buffer` was full, all members ran at its rate instead of 16 Mbit/s. It shows by relay and with a group.
- **Cause:** The floor counts only while `ProgressMonitor::is_slow` holds, and one other sample restarts the window. That test uses the median stripe's backlog. Under loss most stripes have all that they may request while a few trail, so the backlog is zero although megabytes are missing.
- **Fix:** The floor also counts while a member lags, a parent holds missing bytes, and three quarters of its stripes lose over 10%. A lossy site link affects only the stripes that each member brings in, and so ejects nobody in a site of several members. A link policed to 160 kbit/s has [another cause](policed-member-evades-rate-floor.md).
- **Cost:** With `--stripes 1`, the entry of a site behind a lossy link can be ejected.
- **Test:** `tests/process/test_rate_floor_evasion.py::test_stream_ejects_a_lossy_member_below_the_floor`. `LossyLink.RateFloorEjectsOnlyAMemberWhoseOwnLinkIsLossy` in `tests/unit/sim/rack_fault_test.cpp` is deterministic. At 30% to 45% loss, 24 of 24 simulated runs eject the member within 20 s, against 7 before.
