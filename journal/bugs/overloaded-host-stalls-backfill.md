# On an overloaded host with several receivers, a member's confirmed offset can stand still for over 10 s

- **Status:** open
- **Found by:** a model that ran the simulator on release 0.2.0; shown again by the rate fixer, a model
- **Symptom:** In the simulated case `shared-hosts-group`, five receivers share one core, and three hosts also pause and run at 65% speed. Two seeds stalled for 12.3 and 14.3 s.
  Nobody was ejected. The member that was examined was on such a host, and kept receiving live data.
- **Cause:** From its log: it back-filled from the other receivers of its host, which lacked the same bytes, and alternated between them. An overloaded member fetches and serves back-fill at only 3% of the sender's rate.
- **Fix:** [Earlier changes](../capacity-limit.md) halved the stall, and a larger share for back-fill did not shorten it. Nothing further was tried. The plan is to prefer a back-fill parent on another host during an overload.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_members_of_an_overloaded_host_keep_confirming_data`
