# On an overloaded host with several receivers, a member's confirmed offset can stand still for over 10 s

- **Status:** fixed
- **Found by:** a model that ran the simulator on release 0.2.0; shown again by the rate fixer, a model
- **Symptom:** In the simulated case `shared-hosts-group`, five receivers share one core, and three hosts also pause and run at 65% speed. Two seeds stalled for 12.3 and 14.3 s.
  Nobody was ejected. The member that was examined was on such a host, and kept receiving live data.
- **Cause:** One cause is removed: an overloaded parent polls rarely, and its back-fill pacer made up for only 10 ms, so it served a fraction of its 3% of the sender's rate.
  The remaining stalls come in runs in which the sender overshoots and most hosts miss the same bytes. They then back-fill from each other, each at 3%.
- **Fix:** The back-fill pacer makes up for 300 ms. Five of six seeds stall for 5.0 to 6.7 s, and one for 12.1 s, against 8.3 to 14.3 s before.
  Preferring a parent on another host was built and not adopted. With it, five seeds stalled for 2.3 to 7.1 s and one still for 12.9 s, and four verdicts came 7% later.
  [Earlier changes](../capacity-limit.md) halved the stall.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_members_of_an_overloaded_host_keep_confirming_data`.
  The above describes the push engine. With the pull engine, ten seeds stall for at most 3.7 s.
