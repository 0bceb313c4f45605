# With `--max-site-rate`, a narrow rack link with a queue of several seconds can stall a large site's other racks for 16 s

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** By relay, one of four racks of 20 was limited to 900 kbit/s behind a queue of 1 MiB. Four seeds stalled other racks for 8.6 to 15.9 s, against 20 to 33 s before [the deadlines](slow-rack-stalls-capped-site.md). With a queue of 20 kB, they stall for at most 7 s.
- **Cause:** Not diagnosed. The slow rack's state arrives up to 9 s late.
- **Fix:** With the pull engine, the other racks [leave a slow importer](../slow-suppliers.md). Four further seeds stall for at most 4.7 s. Before that: The deadlines and the shorter searches were tried, and halve the stall.
- **Cost:** None
- **Test:** `tests/process/test_simulated_narrow_racks.py::test_long_rack_queue_stalls_no_other_rack_of_a_large_capped_site`.
