# `--min-rate` ejects a healthy member behind a narrow rack link if its own link was narrow for a few seconds before

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** A rack of six shared 3.2 Mbit/s under `--min-rate 5mbit`. One member's own link was narrow for 4 to 6 s. About 10 s after it had recovered, that member alone
  was ejected as `below_rate_floor`. It shows in pushes whose sender has a group, even if the group's data reaches nobody. Either fault alone ejects nobody.
  A restart of the member, instead of its narrow link, had the same result in 1 of 6 runs. Two runs with IP multicast behind a narrow site link ejected nobody.
- **Cause:** From the member's log and the code: `Fetcher::retry_group` starts during the member's own fault. It moves the live cursor past what the rack holds, so the member
  competes for the rack's link, and lags again. `is_group_retry_undecided` keeps the floor's window open for 5 s without `has_own_limit`, and the open window starts the next retry every 2.5 s.
- **Fix:** Not tried yet. The plan is to retry only if a parent in the rack keeps up with the sender, and to end an undecided retry once a shared link may be the limit.
- **Cost:** None
- **Test:** `tests/process/test_recovered_member_behind_narrow_link.py::test_push_keeps_a_member_whose_own_link_was_briefly_narrow_behind_a_narrow_rack_link`
  showed it in 9 of 10 runs, so it is not strict. With release 0.3.0, it ejected a member in 1 of 6 runs.
