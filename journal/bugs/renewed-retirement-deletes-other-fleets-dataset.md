# A `send` of any dataset deletes another that the same state directory retired in a fleet with the same member names

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** A staging fleet has production's member names, with another key and other addresses. After `retire` there, a `send` of an
  unrelated dataset to production from the same state directory exits with 0, and every production member deletes the retired name's
  dataset.
- **Cause:** `RetirementRenewal` takes any other key for a rotation, and its `shares_member` compares only names. `check_same_fleet` also
  compares the addresses under an unrelated key.
- **Fix:** The rosters must share a name and its address, and a member must already hold that very retirement.
- **Cost:** None
- **Test:** `tests/process/test_retirement_renewal_scope.py::test_send_does_not_apply_the_retirement_of_another_fleet_with_equal_names`. It
  passes without `retire`, and with release 0.3.0.
