# A push without `--max-rate` leaves a competing TCP flow 10% of a link or less

- **Status:** open
- **Found by:** a model that measured the real system; shown again by the stress tester, a model
- **Symptom:** A CUBIC flow got 7% to 10% of a site link of 200 Mbit/s, against a goal of 25%.
- **Cause:** From a simulated trace: the link's queue holds 3 to 4 ms, and a path from a member yields only above 6 ms. The path therefore sees only loss, learns 5% of it as
  random, and keeps the link at 5% to 12% loss. With a queue of 20 ms, the same simulated flow gets 0.52 of its fair share instead of 0.05.
- **Fix:** Tried, and not adopted. The delay target fell to a half or a quarter of the delay at which the path last lost packets, and to no less than 1 ms. The simulated
  flow then got 0.07 of its fair share, and 0.11 with the sender's hysteresis and without a stripe's backlog raising its rate; the test needs 0.5. A real flow got 18% to 27% of the link, against
  21% to 24% beside it without the change, on a loaded machine. The group's target is 1 ms already, and leaves 0.30, so no target suffices: probing for more
  rate overflows so short a queue too often for CUBIC. The plan is to limit the probing by the queue's length.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_push_leaves_a_tcp_flow_a_quarter_of_a_site_link`. Its limit holds with `--max-rate 100mbit`.
