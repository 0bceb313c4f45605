# With `--max-site-rate`, one rack behind a narrow link stalls its site's other racks for up to 18 s, and slows the sender

- **Status:** fixed
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, the link to one of a remote site's four racks was limited to 800 kbit/s during a stream of 4 Mbit/s, under a cap of 20. The other three racks stored nothing for 17 s, and the sender fell to 2 Mbit/s for every site. Without the cap, the longest stall is 0.5 s.
- **Cause:** `ParentSelector::has_site_predecessor` keeps members from crossing the site's link while a predecessor answers and does not report `is_slow`. Members that wait for their rack's link are not slow, so the stripes that enter the site through that rack stay there until their heads fall silent or count as slow.
- **Fix:** The [deadline for a partitioned entry](partitioned-entry-hangs-capped-site.md) also starts if a parent in another rack is overdue in this stripe, or a parent answers through a long queue. Such a queue no longer prolongs the search. With overdue stripes alone, simulated stalls still reached 20 s. A version that did not require another complete stripe let a site that was catching up exceed the cap 2.3 times. [One case remains](long-rack-queue-stalls-large-capped-site.md).
- **Cost:** Stripes that the slow rack still fetches enter the site twice. The busiest simulated second carried up to 1.3 times the cap.
- **Test:** `tests/process/test_slow_rack_in_capped_site.py::test_slow_rack_stalls_no_other_rack_of_a_capped_site` was an expected failure, and now passes. `SiteBypass.SlowRackStallsNoOtherRack` of `sim_test` also checks the cap.
