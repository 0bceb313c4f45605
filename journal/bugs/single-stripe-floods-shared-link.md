# With `--stripes 1`, each member behind a narrow link fetches its own copy, and `--min-rate` then ejects healthy members

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** Six members behind a link of 12 Mbit/s fetched 2.2 to 2.6 copies. Longer pushes ejected some of them under a floor of 8 Mbit/s.
- **Cause:** With one stripe, any backlog counts as the member's own slow path. The site's entry is then slow, so its children bind across the link, share it, and become slow too.
- **Fix:** In a push, a member that is still slow 1.5 s after it has left its site, and has not passed its predecessor there, returns. It then stays for 30 s,
  and twice as long after each further trial. The link carries 1.1 to 1.2 copies. The trials can still get [the site's entry
  ejected](single-stripe-trials-eject-entry.md).
- **Cost:** With `--stripes 1`, a site follows an entry that becomes slow for up to 4 minutes.
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_crosses_a_narrow_site_link_once` was an expected failure. Four seeds
  ejected one member in all, against 24 before.
