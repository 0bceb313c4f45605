# Two wiped members count each other towards a majority, and publish a revoked version within seconds

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** Of five members, two missed a `rollback` and a `revoke`, two lost their disks, and one is down. A wiped member publishes the
  revoked version after a few seconds, without waiting 60 s for the absent member.
- **Cause:** `RecordRefresh::poll_majority` discounts only the member's own unconfirmed record. A `StateOffer` does not say that another
  member's record is unconfirmed.
- **Fix:** A `StateOffer` says whether its record is unconfirmed. Such members count only once all have answered, or
  after 60 s.
- **Cost:** A new field in `StateOffer`.
- **Test:** `tests/process/test_quorum_intersection.py::test_wiped_members_do_not_count_each_other_towards_a_majority`. It passes if the
  second wiped member stays down.
