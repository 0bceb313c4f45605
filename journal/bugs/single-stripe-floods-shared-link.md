# With `--stripes 1`, each member behind a narrow link fetches its own copy, and `--min-rate` then ejects healthy members

- **Status:** open
- **Found by:** the stress tester, a model
- **Symptom:** Six members behind a link of 12 Mbit/s fetched 2.2 to 2.6 copies. Longer pushes ejected some of them under a floor of 8 Mbit/s.
- **Cause:** With one stripe, any backlog counts as the member's own slow path. The site's entry is then slow, so its children bind across the link, share it, and become slow too.
- **Fix:** Tried and undone. In a push, a member that was still slow 1.5 s after it had left its site, and had not
  passed its predecessor there, returned and stayed for 30 s to 4 minutes. The link then carried 1.1 to 1.2 copies, and
  four seeds ejected one member against 24. But [the children of an entry with a narrow
  upload](narrow-upload-ejects-children-of-entry.md) were ejected, and in a stream the child of a slow head. Next: judge
  the trial by the rate on the new path.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_crosses_a_narrow_site_link_once`
