# A member that returns with abandoned stream bytes stays ejected as `never_seen` instead of `version_conflict`

- **Status:** fixed
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** A member is ahead of a take-over, and returns after its ejection for absence. Its own `status` and the sender's report say
  "no report from" it, and the sender's `status` lists it as `catching_up`, which it never does. Only its log says that its spool must be deleted.
- **Cause:** `EjectionPolicy::evaluate_faults` replaces an earlier reason only with `data_expired`, and `build_transfer_snapshot` prefers the
  notice to the replica's failure.
- **Fix:** In a stream, `version_conflict` replaces an ejection as `never_seen` or `unreachable`.
- **Cost:** None
- **Test:** `tests/process/test_conflict_of_ejected_member.py::test_conflict_replaces_the_ejection_for_absence`. It passes if the member returns
  before its ejection. Release 0.3.0 has the bug too.
