# With `--max-site-rate`, one rack behind a narrow link stalls its site's other racks for up to 18 s, and slows the sender

- **Status:** open
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, the link to one of a remote site's four racks was limited to 800 kbit/s during a stream of 4 Mbit/s, under a cap of 20. The other three racks stored nothing for 17 s, and the sender fell to 2 Mbit/s for every site. Without the cap, the longest stall is 0.5 s.
- **Cause:** `ParentSelector::has_site_predecessor` keeps members from crossing the site's link while a predecessor answers and does not report `is_slow`. Members that wait for their rack's link are not slow, so the stripes that enter the site through that rack stay there until their heads fall silent or count as slow.
- **Fix:** Not tried yet. A predecessor that has not reached `overdue_end`, or that a member has left as unfit, should not count. [A partitioned entry](partitioned-entry-hangs-capped-site.md) needs the same change.
- **Cost:** None
- **Test:** `tests/process/test_slow_rack_in_capped_site.py::test_slow_rack_stalls_no_other_rack_of_a_capped_site`, an expected failure that is not strict: it showed in 3 of 4 runs. It passes without the cap.
