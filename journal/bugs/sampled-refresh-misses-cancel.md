# A returning member can publish a cancelled version while a majority of the roster is down

- **Status:** fixed
- **Found by:** the fixer of the desired state, a model
- **Symptom:** 37 of 70 members store a `cancel` and stop. A member that missed the push returns with 32 that missed the `cancel`, and
  publishes the version. With 20 members, it does so if its 8 neighbours missed the `cancel`.
- **Cause:** `RecordRefresh` ended once all neighbours had answered, or a majority among 64 evenly spaced members. Neither need include a
  member of the majority that stored the `cancel`.
- **Fix:** Before it publishes a run that has neither a sender nor a verdict, a member reads a majority of the whole roster
  (`MajorityRead`). It asks 64 members at once, and then one every 120 ms, which the default neighbour table sustains. A record that has the
  verdict ends that read. Up to 64 members, every refresh reads a whole majority. Above that, [a revocation or retirement could still be
  missed](sampled-refresh-misses-revocation.md), until [a tree](../majority-read.md) replaced the paced read and its cost in 0.5.0.
- **Cost:** Without a sender and a verdict, publication takes 0.12 s longer for each member that must be asked beyond the first 64: 52 s in
  a healthy roster of 1,000, and 292 s in one of 5,000, in virtual time. A resumed sender ends the wait. A member that catches up with a
  delivered version sends the same messages as before above 64 members, and needs one more round trip below.
- **Test:** `tests/process/test_refresh_of_large_roster.py::test_member_does_not_publish_a_version_whose_cancellation_a_majority_has_stored`, whose
  two cases fail without the fix; `test_member_publishes_an_interrupted_push_once_a_bare_majority_runs`;
  `tests/unit/sim/majority_read_test.cpp`.
