# With `--max-site-rate`, a site stalls for over 10 s if most hosts of one rack lose their path to the sender's site

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** By relay, 14 of the 16 hosts in a remote site's only rack lost their path to the sender's site, but still reached their own. The other two
  stored nothing for 19.5 s. The stall was 4.7 s without the cap, 7.6 s with the same hosts in 16 racks, and 4 s with 8 partitioned hosts. Release 0.3.0 stalled for 33 s.
- **Cause:** `SiteBypass::compute_delay` adds 1 s for each earlier host of the rack, without a limit. [The fix for racks](partitioned-racks-stall-capped-site.md) bounds only the racks' term.
- **Fix:** In a stall, the third host waits 1.5 s, and later ones 0.25 s more for each doubling of their index. With 2 s and 0.4 s, one of two runs still reached 10.1 s.
- **Cost:** Late hosts have close deadlines, so several may cross together until the later ones yield. With the longer delays, 37 partitioned hosts of 40 gave a simulated peak of 1.8 times the cap, and 20 of 40 a peak of 1.1.
- **Test:** `tests/process/test_partitioned_hosts_in_capped_site.py::test_capped_site_continues_after_most_hosts_of_its_rack_lose_their_path_to_the_other_site`
  was an expected failure, and now passes.
