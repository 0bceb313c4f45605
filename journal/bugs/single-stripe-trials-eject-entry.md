# With `--stripes 1`, `--min-rate` can eject the healthy entry of a site behind a narrow link

- **Status:** open
- **Found by:** the streams fixer, a model
- **Symptom:** Behind a link of 12 Mbit/s, the entry was ejected at 7.7 Mbit/s under a floor of 8, in one of four simulated seeds.
- **Cause:** The site's members each try a parent outside it before they [return](single-stripe-floods-shared-link.md). Together these trials take
  about 7 s, in which the entry has only a share of the link.
- **Fix:** The return removed most ejections from pushes. Streams do not use it: there it got the child of a slow head ejected. Not tried yet: restart the entry's window when a child leaves it or returns.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_trials_do_not_eject_the_entry`
