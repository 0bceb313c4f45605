# With `--stripes 1`, a site can stay at its slow entry's rate for minutes after the site's link has recovered

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** By relay, a push ran at 16 Mbit/s. A site's link carried 3.2 Mbit/s for 12 s, and its entry's own link stayed about as narrow. In 7 of 8 runs, the four
  healthy members still had less than half of the 60 MB after 55 s. With release 0.3.0, they had all of it after 40 s.
- **Cause:** [The trial](single-stripe-floods-shared-link.md) fails while the site's link is narrow. `SiteTrial::update` then holds the parent for 4 minutes, unless the rate
  halves or the member falls behind that parent. Neither happens if the entry is as slow as the site's link was.
- **Fix:** The first hold lasts 8 s, and each one that expires doubles the next, up to 4 minutes. Repeated trials [no longer eject the entry](single-stripe-ejects-behind-shared-link.md).
- **Cost:** A site behind a narrow link fetches about 1.2 copies in its first 50 s instead of 1.1. After a long episode, it may stay with a slow entry for about as long again, and at most 4 minutes.
- **Test:** `tests/process/test_single_stripe_site_hold.py::test_members_pass_a_slow_entry_after_the_site_link_has_recovered` was an expected failure, and now passes.
