# With `--min-rate`, a flapping rack link ejects the neighbours of a member that has already published

- **Status:** fixed
- **Found by:** a model that read `EjectionPolicy::has_own_outages`
- **Symptom:** Two members of a rack of three resumed after a pause, when the third had published. The rack's link then failed three times, and both were ejected for "repeated outages" while they caught up above the floor.
- **Cause:** The sender tracked no outages of published or ejected members, so each one that was ahead counted as proof that the link works.
- **Fix:** Such a member is no proof for `--rate-window` after an outage of its own reports. One that stays silent does not count as a neighbour.
- **Cost:** None
- **Test:** `tests/process/test_published_member_behind_flapping_link.py::test_push_ejects_no_neighbour_of_a_published_member_behind_a_flapping_rack_link` fails without the fix.
