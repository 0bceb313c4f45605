# A site's only member, or a whole rack, that keeps crashing evades `--min-rate`

- **Status:** fixed
- **Found by:** a model that fixed [the earlier case](intermittent-member-evades-rate-floor.md)
- **Symptom:** Such members ran far below the floor and were not ejected.
- **Cause:** The sender required a healthy adjacent member in the site, to rule out a shared link.
- **Fix:** Restarts rule out a link, so any healthy member that is ahead then suffices. It also does for a site's only member while no other member
  has outages.
- **Cost:** None
- **Test:** `tests/process/test_rate_floor_evasion.py::test_push_ejects_a_crashing_member_without_a_healthy_neighbour` fails without the fix.
