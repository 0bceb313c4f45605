# With `--stripes 1`, a site can stay at its slow entry's rate for minutes after the site's link has recovered

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** By relay, a push ran at 16 Mbit/s. A site's link carried 3.2 Mbit/s for 12 s, and its entry's own link stayed about as narrow. In 7 of 8 runs, the four
  healthy members still had less than half of the 60 MB after 55 s. With release 0.3.0, they had all of it after 40 s.
- **Cause:** [The trial](single-stripe-floods-shared-link.md) fails while the site's link is narrow. `SiteTrial::update` then holds the parent for 4 minutes, unless the rate
  halves or the member falls behind that parent. Neither happens if the entry is as slow as the site's link was.
- **Fix:** Not tried yet. The plan is to repeat the trial with a backoff while the parent says that it is slow.
- **Cost:** None
- **Test:** `tests/process/test_single_stripe_site_hold.py::test_members_pass_a_slow_entry_after_the_site_link_has_recovered` showed it in 7 of 10 runs, so it is not strict.
  It passes with release 0.3.0, and if the site's link is never narrow.
