# `--min-rate` ejects a healthy member behind a narrow rack link if its own link was narrow for a few seconds before

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** A rack of six shared 3.2 Mbit/s under `--min-rate 5mbit`. One member's own link was narrow for 4 to 6 s. About 10 s after it had recovered, that member alone
  was ejected as `below_rate_floor`. It shows in pushes whose sender has a group, even if the group's data reaches nobody. Either fault alone ejects nobody.
  A restart of the member, instead of its narrow link, had the same result in 1 of 6 runs. Two runs with IP multicast behind a narrow site link ejected nobody.
- **Cause:** From the member's log and the code: `Fetcher::retry_group` starts during the member's own fault. It moves the live cursor past what the rack holds, so the member
  competes for the rack's link, and lags again. `is_group_retry_undecided` keeps the floor's window open for 5 s without `has_own_limit`, and the open window starts the next retry every 2.5 s.
- **Fix:** An undecided retry still keeps the window open, but the next retry and the ejection need the member to be slow or lossy with `has_own_limit` again.
  A member that has never received the group's data does not retry. The simulator showed the bug with multicast too. Two other forms failed there:
  - Ending the undecided state without `has_own_limit`: members whose own link stayed narrow escaped in 12 of 80 runs, because each retry restarted the window.
  - Only requiring `has_own_limit` for a retry: the recovered member was still ejected in 4 of 32 runs.
- **Cost:** A member whose link stays narrow can be ejected up to 5 s later. If the group's data reaches nobody and its rack's link is narrow too, it can take
  longer: in 2 of 8 simulated runs it was still a member after 23 s.
- **Test:** `tests/process/test_recovered_member_behind_narrow_link.py`, whose first test showed it in 9 of 10 runs, and `RateFloorMonitorTest`.
  The simulator ejected the recovered member in 19 of 32 runs before the fix, and in none after it. `tests/process/test_flooded_multicast.py` still passes.
