# With `--stripes 1`, each member behind a narrow link fetches its own copy, and `--min-rate` then ejects healthy members

- **Status:** open
- **Found by:** the stress tester, a model
- **Symptom:** Six members behind a link of 12 Mbit/s fetched 2.2 to 2.6 copies. Longer pushes ejected some of them under a floor of 8 Mbit/s.
- **Cause:** With one stripe, any backlog counts as the member's own slow path. The site's entry is then slow, so its children bind across the link, share it, and become slow too.
- **Fix:** Not tried yet. Return to the parent in the site if a move across the link has not raised the rate, and report no violation of the floor while level with that parent.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_crosses_a_narrow_site_link_once`. Its limits hold with eight stripes.
