# With `--min-rate`, a member of a rack or site of two is ejected for a narrow link that both share

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** Behind a rack link of 2 Mbit/s, one of the two members was ejected with "1.2 Mbit/s is below --min-rate 4.0 Mbit/s (limit: loss)".
  It showed by relay and with a group, once in a site of four, and with release 0.3.0. Racks of four and six ejected nobody.
- **Cause:** From reading the code: each of the two members brings in about half of the stripes. `ProgressMonitor::is_slow` and
  `Fetcher::detect_lossy_link` count stripes, and so take the shared link for the member's own.
- **Fix:** Not tried yet. Require that a parent in the member's own rack is ahead, as `Fetcher::is_own_link_blocked` does.
- **Cost:** None
- **Test:** `tests/process/test_small_rack_link.py::test_push_ejects_no_member_behind_the_narrow_link_of_a_rack_of_two`, which is not strict.
