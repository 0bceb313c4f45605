# Two wiped members count each other towards a majority, and publish a revoked version within seconds

- **Status:** open
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** Of five members, two missed a `rollback` and a `revoke`, two lost their disks, and one is down. A wiped member publishes the
  revoked version after a few seconds, without waiting 60 s for the absent member.
- **Cause:** `RecordRefresh::poll_majority` discounts only the member's own unconfirmed record. A `StateOffer` does not say that another
  member's record is unconfirmed.
- **Fix:** Not tried yet. Put that flag in the offer, and apply `kUnconfirmedTimeout` to every member that has it.
- **Cost:** None
- **Test:** `tests/process/test_quorum_intersection.py::test_wiped_members_do_not_count_each_other_towards_a_majority`. It passes if the
  second wiped member stays down.
