# Above 64 members, a returning member can publish a revoked or retired version until it reaches a member that knows of that command

- **Status:** fixed
- **Found by:** the fixer of the desired state, a model
- **Symptom:** A canary is delivered without one of its members. 55 of 70 members store its revocation and stop. That member returns with
  its 14 neighbours, which missed the revocation and still offer the version, and publishes it. It follows the revocation as they do, once
  one of the 55 returns.
- **Cause:** For a version with a verdict, a member of a large roster read only its neighbours, or a majority of a sample of 64.
- **Fix:** Any read of less than a majority can miss the majority that stored the command, so every refresh now reads a real one, and the
  sample is deleted. Asking each member directly took 292 s at 5,000 members, to spare the neighbour table. The query now
  [passes down a tree](../majority-read.md).
- **Cost:** A member that catches up with a delivered version waits for that read, 0.5 s in a healthy roster of 5,000, in virtual time. Above 64
  members, it no longer publishes while a majority is down.
- **Test:** `tests/process/test_refresh_of_large_roster.py::test_member_does_not_publish_a_canary_whose_revocation_a_majority_has_stored`, which
  fails on 0.4.0 with 70 members; `tests/unit/sim/majority_read_test.cpp`.
