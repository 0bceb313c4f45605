# With `--max-site-rate`, a site stalls for over 10 s if most hosts of one rack lose their path to the sender's site

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** By relay, 14 of the 16 hosts in a remote site's only rack lost their path to the sender's site, but still reached their own. The other two
  stored nothing for 19.5 s. The stall was 4.7 s without the cap, 7.6 s with the same hosts in 16 racks, and 4 s with 8 partitioned hosts. Release 0.3.0 stalled for 33 s.
- **Cause:** `SiteBypass::compute_delay` adds 1 s for each earlier host of the rack, without a limit. [The fix for racks](partitioned-racks-stall-capped-site.md) bounds only the racks' term.
- **Fix:** Not tried yet. The plan is to let the hosts' term grow logarithmically in a stall, like the racks'.
- **Cost:** None
- **Test:** `tests/process/test_partitioned_hosts_in_capped_site.py::test_capped_site_continues_after_most_hosts_of_its_rack_lose_their_path_to_the_other_site`
  showed it in 10 of 10 runs, and passes without the cap.
