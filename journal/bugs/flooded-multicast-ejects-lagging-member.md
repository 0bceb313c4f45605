# Without IGMP snooping, `--min-rate` ejects a healthy member whose link was narrow for a second or two

- **Status:** fixed
- **Found by:** a model that measured the real system, and listed it as a limit; shown again by the rate fixer, a model
- **Symptom:** Eight members had links of 40 Mbit/s. One link fell to 20 Mbit/s for 3 s, or to 1 Mbit/s for 2 s. Under a floor of 20 or
  30 Mbit/s, its member was ejected in 8 of 8 runs, and in three of them an undisturbed member too. With snooping, 2 of 2 ejected nobody.
- **Cause:** A lagging member leaves the group, and returns only once it has gained the lost time. The switch keeps sending it the group's data,
  so its own fetches got 9 to 19 Mbit/s, which it reported as its own slow link.
- **Fix:** A member that is about to violate the floor joins the group again, and back-fills what it lacks (`Fetcher::retry_group`). The floor's
  window continues unless that raises its goodput above the floor. Five other forms failed:
  - Joining alone: the back-fill started on a full link, measured no queue, and took half of it. It now gets what the group's estimate leaves.
  - With that limit: repairs sustained a loss of over 15%, so the member left again. That rule is now off while its goodput is above the floor, and repairs get half their usual share.
  - With that rule off at any loss: a member with 35% random loss was no longer ejected. The rule stays on above 30%.
  - Limiting repairs like the back-fill: the oldest gap blocked the window after 4 s, and two of ten runs ejected members.
  - Joining whenever a quarter of the window was below the floor: members whose link was 4% to 8% above the floor were ejected, because a retry costs them rate.
- **Cost:** A member whose link is below the floor overflows it up to three more times, for a second each, and is ejected at the same time as before.
  After a retry on a full link, a member's confirmed offset advances only every 4 to 5 s until the sender has finished.
- **Test:** `tests/process/test_flooded_multicast.py`, whose restored link fails with release 0.3.0. Ten of twelve runs of the symptom's faults, under floors of 15 to
  30 Mbit/s, ejected nobody. In the other two, which ran together, the overloaded machine carried under 4 Mbit/s of the group's data, and the disturbed member was ejected.
  In the simulator, 40 runs with a link close to the floor ejected as many members as before; they preceded the smaller share of repairs.
