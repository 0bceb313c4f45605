# A site takes up to 1.6 times `--max-site-rate` while its members bypass an entry, and up to 1.8 times if most of a large rack is partitioned

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** By relay, one of a site's two members had an upload of 500 kbit/s. The busiest second carried 1.3 to 1.6 times the cap. Release 0.3.0 promised 1.3 times for a failover.
- **Cause:** The bypassed entry still fetches its stripes, and its replacement takes their share too. After [a partition](partitioned-hosts-stall-capped-site.md), several members may cross together.
- **Fix:** Every member that crosses the link takes its bytes from [one budget](../site-budgets.md), so a duplicate costs time and no longer rate. The busiest second of the test has 1.06 times the cap.
- **Cost:** None
- **Test:** `tests/process/test_simulated_narrow_racks.py::test_site_that_bypasses_an_entry_takes_at_most_the_failover_peak`.
