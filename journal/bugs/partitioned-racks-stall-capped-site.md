# With `--max-site-rate`, a site stalls for over 10 s if most of its racks lose their path to the sender's site

- **Status:** fixed
- **Found by:** the fixes tester, a model
- **Symptom:** By relay, 10 of a remote site's 12 racks lost their path to the sender's site, but still reached their own. The other two stored
  nothing for 24 s. With 9 racks the stall was 13 s, and with 6 it was 8 s. Without the cap, it is 3 s for 10 racks.
- **Cause:** `SiteBypass::compute_delay` adds 2 s for each earlier rack in the stripe's order, and 1 s for each earlier host of the rack, without a
  limit. It also counts the predecessors that report `is_partitioned`, although they cannot cross the site's link.
- **Fix:** In a stall, the delay after the second rack's 2 s grows by 0.25 s for each doubling of the rack's index. Four runs stalled for 6.9 to 7.7 s. With 0.6 s, one of three runs still reached 10.2 s.
- **Cost:** Late racks have close deadlines, so several may cross together until the later ones yield.
- **Test:** `tests/process/test_partitioned_racks_in_capped_site.py::test_capped_site_continues_after_most_of_its_racks_lose_their_path_to_the_other_site`
  was an expected failure, and now passes.
