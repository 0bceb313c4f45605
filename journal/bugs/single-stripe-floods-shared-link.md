# With `--stripes 1`, each member behind a narrow link fetches its own copy, and `--min-rate` then ejects healthy members

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** Six members behind a link of 12 Mbit/s fetched 2.2 to 2.6 copies. Longer pushes ejected some of them under a floor of 8 Mbit/s.
- **Cause:** With one stripe, any backlog counts as the member's own slow path. The site's entry is then slow, so its children bind across the link, share it, and become slow too.
- **Fix:** In a push, a member that has left its site compares its rate with the one before (`SiteTrial`). If it is still slow, and not a quarter
  faster after 1.5 s, it returns and stays for [up to 4 minutes](single-stripe-holds-slow-entry.md). It leaves earlier if its rate halves, or if it falls behind that parent.
  [Streams](single-stripe-stream-floods-shared-link.md) are not covered. Two attempts failed:
  - Judging the trial by whether the member had passed its predecessor ejected [the children of an entry with a narrow upload](narrow-upload-ejects-children-of-entry.md).
  - Repeating the trial after 30 s took enough of the link to eject the entry, in one of two seeds.
- **Cost:** If both the entry and the site's link are slow, or the link recovers and the entry does not, the site runs at the entry's rate for up to 4 minutes.
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_crosses_a_narrow_site_link_once` and
  `test_members_behind_a_narrow_site_link_leave_an_entry_that_fails`. In three simulated seeds, 15 members behind 12 Mbit/s fetched 1.1 copies
  instead of 5.0 to 6.6, and none was ejected instead of 10 or 11. Real processes fetched 1.11 to 1.25 copies and ejected nobody in three runs;
  the build without the fix, run beside them, fetched 2.25 and ejected members. Three earlier runs and their control are void: the machine was so
  overloaded that the control, with 8 stripes, ran at 1 Mbit/s.
