# Above 64 members, a returning member can publish a cancelled version while a majority of the roster is down

- **Status:** open
- **Found by:** the fixer of the desired state, a model
- **Symptom:** 37 of 70 members store a `cancel` and stop. A member that missed the push returns with 32 that missed the `cancel`, and publishes the
  version. Those 32 must all be among the 64 that it samples.
- **Cause:** `RecordRefresh::poll_majority` counts a majority among 64 evenly spaced members. A later sender reads a whole majority.
- **Fix:** Not implemented. Two designs were rejected on paper. Reading a whole majority makes each such member contact 2,500 of 5,000
  hosts, which overflows the default neighbour table of 1,024 entries on a flat network. One fixed sample for all reads and writes blocks
  commands while a majority of the roster runs. The plan is to count the readers' votes through the neighbours.
- **Cost:** None
- **Test:** `tests/process/test_sampled_refresh.py::test_member_does_not_publish_a_version_whose_cancellation_a_majority_has_stored`, an
  expected failure.
