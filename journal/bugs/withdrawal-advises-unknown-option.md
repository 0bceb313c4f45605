# If most of the recorded roster is gone or renamed, `revoke` and `retire` advise `--force-roster`, which they refuse

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** Both fail with "if its other members are gone for good, use --force-roster". With that option they exit with 2: "The
  following argument was not expected". A dataset must be sent or rolled back once more before it can be retired.
- **Cause:** `RosterQuorum::describe_shortfall` gives every command the same advice, and only `send`, `rollback` and `stream` have the option.
- **Fix:** The advice names the commands that take `--force-roster`. The test now follows it with a `rollback`.
- **Cost:** None
- **Test:** `tests/process/test_revocation_after_changes.py::test_advice_for_a_lost_previous_roster_can_be_followed`. It passes without the
  new names.
