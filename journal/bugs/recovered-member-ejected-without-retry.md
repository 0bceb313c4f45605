# `--min-rate` occasionally ejects a healthy member behind a narrow rack link if its own link was narrow for a few seconds before

- **Status:** fixed
- **Found by:** the lead, a model
- **Symptom:** The test of [the fixed case](recovered-member-ejected-behind-shared-link.md) failed in 5 of 56 runs at a load average above
  100. The member was ejected about 11 s after it had begun to lag.
- **Cause:** Not diagnosed. In the four logs that were read, the member had not retried the group. An overloaded machine may make the path
  from a parent in the rack look congested.
- **Fix:** Not tried, beyond the fix of the case with a retry, before which 9 of 10 runs failed.
- **Cost:** None
- **Test:** `tests/process/test_recovered_member_behind_narrow_link.py::test_push_keeps_a_member_whose_own_link_was_briefly_narrow_behind_a_narrow_rack_link`.
  The above describes the push engine, whose rate floor is replaced. With the pull engine it passed 38 of 38 runs at a load average near 100.
