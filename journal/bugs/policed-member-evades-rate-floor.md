# `--min-rate` does not eject a member behind a policer of 160 kbit/s

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** By relay, the member received nearly nothing and stayed in 8 of 8 simulated runs.
- **Cause:** The policer passes the small heartbeats and drops the data. Without arrivals the member measured neither lag nor loss, and it kept moving
  its live cursor, so it had no backlog.
- **Fix:** The floor also counts while the parents of three quarters of the stripes answer and send data of which nothing arrives. One must be in the
  member's rack, or in its site if it is alone in the rack, so a shared policer ejects nobody.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_rate_floor_ejects_only_a_member_behind_its_own_policer` fails without the fix. It was
  run only in the simulator.
