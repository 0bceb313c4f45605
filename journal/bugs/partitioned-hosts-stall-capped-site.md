# With `--max-site-rate`, a site can stall for a little over 10 s if most hosts of one rack lose their path to the sender's site

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** By relay, 14 of the 16 hosts in a remote site's only rack lost their path to the sender's site, but still reached their own. The other two
  stored nothing for 19.5 s. The stall was 4.7 s without the cap, 7.6 s with the same hosts in 16 racks, and 4 s with 8 partitioned hosts. Release 0.3.0 stalled for 33 s.
- **Cause:** `SiteBypass::compute_delay` added 1 s for each earlier host of the rack, without a limit. [The fix for racks](partitioned-racks-stall-capped-site.md) bounded only the racks' term.
- **Fix:** In a stall, the third host waits 1.5 s, and later ones 0.25 s more for each doubling of their index. Three runs
  stalled for 9.1 to 10.5 s. Some stripes cross about 3 s after the others, probably because their stall counts only once the reports have found a path and show the sender's progress.
  Setting the deadline as soon as the parent says that it is partitioned gave 6.4 to 11.5 s in eight runs, and was not adopted.
- **Cost:** Late hosts have close deadlines, so several may cross together until the later ones yield. With the longer delays, 37 partitioned hosts of 40 gave a simulated peak of 1.8 times the cap, and 20 of 40 a peak of 1.1.
- **Test:** `tests/process/test_partitioned_hosts_in_capped_site.py::test_capped_site_continues_after_most_hosts_of_its_rack_lose_their_path_to_the_other_site`.
  The above describes the push engine, on which it failed in 6 of 10 runs. With the pull engine it passed 10 of 10.
