# With `--stripes 1` and `--min-rate`, members are ejected for a narrow link that their rack shares

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** By relay, two or three members behind a rack link of 2 Mbit/s were ejected under a floor of 4 Mbit/s.
- **Cause:** The rack's entry has one parent, outside the rack, so it cannot tell the rack's link from its own.
- **Fix:** With a single stripe, the link counts as the member's own only if it fell behind its latest parent in the site, and its searches find a member of the rack that is far ahead
  and not slow (`ParentSelector::is_own_limit_proven`). A slow member also leaves a slow parent for one as near that is not. Applying [the rule for several stripes](narrow-link-ejects-in-small-rack.md)
  unchanged did not work: with a group, it kept a member with a narrow link of its own in 20 of 28 runs.
- **Cost:** A slow member with a single stripe probes its later neighbours too. If all members of a rack have narrow links of their own, they count as sharing one.
- **Test:** `tests/process/test_simulated_narrow_racks.py::test_single_stripe_ejects_no_member_behind_a_narrow_rack_link`, and `tests/process/test_small_rack_link.py` with real processes.
  `test_single_stripe_ejects_only_the_member_with_a_narrow_link` checks the other direction. None of 16 simulated pushes ejects a member behind a shared link, against all 16 before.
