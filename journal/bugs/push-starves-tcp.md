# A push without `--max-rate` leaves a competing TCP flow 10% of a link or less

- **Status:** open
- **Found by:** a model that measured the real system; shown again by the stress tester, a model
- **Symptom:** A CUBIC flow got 7% to 10% of a site link of 200 Mbit/s, against a goal of 25%.
- **Cause:** Not diagnosed.
- **Fix:** Not tried yet. Find out first whether the loss that the estimator tolerates as random is what starves the flow.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_push_leaves_a_tcp_flow_a_quarter_of_a_site_link`. Its limit holds with `--max-rate 100mbit`.
