# With `--min-rate`, a member of a rack or site of two is ejected for a narrow link that both share

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** Behind a rack link of 2 Mbit/s, one of the two members was ejected with "1.2 Mbit/s is below --min-rate 4.0 Mbit/s (limit: loss)".
  It showed by relay and with a group, once in a site of four, and with release 0.3.0. Racks of four and six ejected nobody.
- **Cause:** From reading the code: each of the two members brings in about half of the stripes. `ProgressMonitor::is_slow` and
  `Fetcher::detect_lossy_link` count stripes, and so take the shared link for the member's own.
- **Fix:** While a member of its rack answers, or else one of its site, a member's network counts as its own limit only with evidence from that scope (`may_await_shared_link`). A parent there must hold a backlog, and be half a window ahead or have a lossy or queued path. A backlog alone was not enough. Of 48 simulated pushes behind a shared link, none ejects a member, against 32 before. [A single stripe has its own rule](single-stripe-ejects-behind-shared-link.md).
- **Cost:** A member with a narrow link of its own may be ejected later. If both members of a rack have one, or a loss of 45% hits one, some simulated seeds no longer eject them.
- **Test:** `tests/process/test_small_rack_link.py::test_push_ejects_no_member_behind_the_narrow_link_of_a_rack_of_two` was an expected failure, and now passes.
