# With `--max-site-rate`, one host whose disk hangs before a push stops its whole site, and slows the sender

- **Status:** fixed
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, the file system of one of a remote site's eight members was frozen before the push. The other seven stored nothing for the 31 s watched, and the sender had sent 11 of 30 MB. With `--max-rate` instead of the cap, the stall is 5 s and all is sent. A rack whose disks hang during the push stalls nobody.
- **Cause:** The host cannot open its replica, so it fetches nothing and never counts as slow, but it answers probes. `ParentSelector::has_site_predecessor` therefore keeps every other member from crossing the site's link for its stripes.
- **Fix:** The [deadline for a partitioned entry](partitioned-entry-hangs-capped-site.md) applies whatever a predecessor reports.
- **Cost:** None
- **Test:** `tests/process/test_hung_entry_in_capped_site.py::test_capped_site_continues_if_the_disk_of_an_entry_hangs_before_the_push` was an expected failure, and now passes.
