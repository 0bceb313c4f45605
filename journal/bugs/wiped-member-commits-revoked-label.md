# A wiped member's vote restores a revoked label, or gives a label a second content

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** A `rollback` made a revoked version current while the informed members were paused.
- **Cause:** One path committed without the majority read. A wiped member counted after 5 s, or at once if it had copied a stale record.
- **Fix:** Every commit needs the read. A member that started without a record stores that it is unconfirmed, until it gets a live sender's commit or
  refreshes its record. It counts only once all have answered, an operator has ejected the others, or `--eject-after` has passed.
- **Cost:** With an absent member, a dataset's first push publishes only after `--eject-after`. The stored record has a new field.
- **Test:** `tests/process/test_majority_read.py::test_wiped_member_does_not_complete_a_majority_for_a_revoked_label` and
  `test_wiped_majority_waits_for_the_holder_of_a_label`. The test fails on 0.3.0 and passes now. The reproduction was rerun once, and passed.
