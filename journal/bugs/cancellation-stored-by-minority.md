# `cancel` exits with 0 when only a minority has stored it, and an absent member then publishes the version

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** Three of seven members can be reached during `cancel`, which exits with 0. The other four later run without those three, and
  one that was absent from the push publishes the cancelled version.
- **Cause:** `RosterQuorum::is_stored_by_sample` accepts three members of a roster of any size. The majority that a member reads before it
  publishes need not include any of them.
- **Fix:** `cancel` succeeds only once a majority has stored the cancellation. Above 64 members, the majority is counted
  among 64 evenly spaced ones, as in a member's own read.
- **Cost:** After a commit, `cancel` exits with 1 without a majority. The send stops anyway.
- **Test:** `tests/process/test_quorum_intersection.py::test_absent_member_does_not_publish_after_a_successful_cancel`. It passes if six
  members run during `cancel`.
