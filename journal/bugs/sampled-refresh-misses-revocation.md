# Above 64 members, a returning member can publish a revoked or retired version until it reaches a member that knows of that command

- **Status:** open
- **Found by:** the fixer of the desired state, a model
- **Symptom:** A canary is delivered without one of its members. 55 of 70 members store its revocation and stop. That member returns with
  its 14 neighbours, which missed the revocation and still offer the version, and publishes it. It follows the revocation as they do, once
  one of the 55 returns.
- **Cause:** For a version with a verdict, a member of a large roster reads only its neighbours, or a majority of a sample of 64.
- **Fix:** Any read of less than a majority can miss the majority that stored the command. The paced read of a whole majority was built, and
  [is used](sampled-refresh-misses-cancel.md) up to 64 members and for runs without a verdict. It takes 292 s in a healthy roster of 5,000,
  in virtual time. Every member that catches up would wait that long, which is worse than this bug. A faster read overflows the default
  neighbour table on a flat network.
- **Cost:** None
- **Test:** `tests/process/test_sampled_refresh.py::test_member_does_not_publish_a_canary_whose_revocation_a_majority_has_stored`, an
  expected failure with 70 members. It passes with 20.
