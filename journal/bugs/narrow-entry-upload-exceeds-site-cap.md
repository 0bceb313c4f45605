# With `--stripes 1`, a site takes up to 3.5 times `--max-site-rate` if its entry has a narrow link

- **Status:** fixed
- **Found by:** the fixes tester, a model
- **Symptom:** By relay and without loss, the upload of the entry of a remote site of eight was limited to 500 kbit/s, under a cap of 4 Mbit/s. The
  site's link then carried 1.8 to 2.5 times the cap for most of 30 s. With 1 Mbit/s and a short queue it reached 3.5 times, and with a narrow link
  to the entry's rack 2.7 times. Release 0.3.0 carries about twice the cap. With 8 stripes, the highest rate was 1.5 times the cap for 2 s.
- **Cause:** From reading the code: only the sender's rate and each binding's share enforce the cap. A child that leaves a slow entry
  (`ParentSelector::has_site_predecessor`, `SiteBypass::is_bypassed`) binds across the link and takes the stripe's whole share, which is the whole cap.
  The entry keeps its own share, because it yields only while a replacement probes it. [The flood of a narrow link](single-stripe-floods-shared-link.md)
  has a similar cause.
- **Fix:** One attempt let an entry yield its share to every replacement that probes it. The link still carried 1.4 to 1.9 times the cap in three
  runs, and a returning rack stalled the others for up to 17 s in the simulator, so it was undone. It did lower a late site's input with a single
  stripe, which is 1.9 times the log in the simulator, to 1.1 times. A bypassed entry could fetch from the member that has replaced it, or the members that cross could divide the share.
- **Cost:** None
- **Test:** `tests/process/test_site_cap_with_single_stripe.py::test_site_cap_holds_if_the_entry_has_a_narrow_upload`.
  The above describes the push engine, on which it failed in 10 of 10 runs. With the pull engine it passed 10 of 10.
