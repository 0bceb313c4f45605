# `--min-rate` can eject a healthy member for a narrow link that its rack shares, if its only neighbour is catching up

- **Status:** fixed
- **Found by:** a tester of the fixes, a model
- **Symptom:** In a rack of two, one member was paused or restarted, and then the rack's link carried 12 Mbit/s under a floor of 20 Mbit/s. Eight of 12 pushes ejected the other member.
  Release 0.3.0 does so too.
- **Cause:** `may_await_shared_link` [ignores a neighbour that is a window behind](failed-neighbour-hides-slow-member.md), although an old backlog does not show a limit of the neighbour's own.
  The site then takes the rack's place, and its members are ahead.
- **Fix:** The pull engine [asks the rack](../group-rate.md#the-rate-floor) for the bytes that the member lacks. A neighbour that trails still answers, and offers none. Three of three runs pass.
- **Cost:** None
- **Test:** `tests/process/test_rate_floor_with_backlog.py::test_push_keeps_a_member_behind_a_narrow_rack_link_whose_neighbour_was_paused`.
