# With `--max-site-rate`, one host that loses its path to the sender's site stops its whole site, and the push never ends

- **Status:** fixed
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, one of a remote site's 12 members lost its path to the sender's site, but still reached its own. All 12 stored nothing for the 50 s watched. Nobody was ejected despite `--eject-after 10s` and `--min-rate`, and `send` did not exit. Streams stop too, and so does 0.3.0. With multicast, the site stops at the first loss that all of its members share. Without the cap, the stall is 4.5 s.
- **Cause:** `ParentSelector::get_fitness` makes every node behind the cap unusable while `has_site_predecessor` holds. The partitioned entry still answers and is not slow, so it counts as such a predecessor however long it delivers nothing.
- **Fix:** `SiteBypass` gives a stalled member a deadline once another site holds its next bytes and no predecessor in its own site makes progress. After it, the member ignores the predecessors that lack those bytes. The deadlines follow the stripe's order, so the first healthy member crosses the link and supplies the others. It stays until a predecessor is level and not partitioned. The same change ends a stall of up to 15.6 s after the return of a simulated rack, whose members looked level but waited for a gap.
- **Cost:** The site stalls for about 5 s. In four simulated rack returns, the busiest second carried 1.1 to 1.4 times the cap, against 1.1 to 1.25 before.
- **Test:** `tests/process/test_partial_partitions.py::test_capped_site_continues_after_an_entry_loses_its_path_to_the_other_site` was an expected failure, and now passes. `tests/unit/sim/site_bypass_test.cpp` also checks the cap and the rack return.
