# With `--stripes 1` and `--min-rate`, members are ejected for a narrow link that their rack shares

- **Status:** open
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** By relay, two or three members behind a rack link of 2 Mbit/s were ejected under a floor of 4 Mbit/s.
- **Cause:** The rack's entry has one parent, outside the rack, so it cannot tell the rack's link from its own.
- **Fix:** An early version of [the rule for several stripes](narrow-link-ejects-in-small-rack.md) was tried with a single stripe. A member with a narrow link of its own was then not ejected, so the rule leaves that case out. The entry needs to compare its progress with that of a neighbour that has bypassed it.
- **Cost:** None
- **Test:** `tests/process/test_simulated_narrow_racks.py::test_single_stripe_ejects_no_member_behind_a_narrow_rack_link`, an expected failure.
