# After a failed DNS lookup at a sender without state, a healthy member does not catch up until the next push

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** The member learns of the version, and cannot fetch it.
- **Cause:** The verdict's roster has no address for it.
- **Fix:** A sender takes the address from the roster in its state directory. If that lacks it, the sender reads the
  members' recorded roster before it announces.
- **Cost:** With such a name, a dataset command first waits up to `--eject-after` for a majority, and a stream up to 2
  s.
- **Test:** `tests/process/test_decision_recovery.py::test_member_whose_name_does_not_resolve_keeps_its_recorded_address`. The test fails on 0.3.0 and
  passes now. The reproduction was rerun once, and passed. `test_member_whose_name_a_sender_without_state_cannot_resolve_catches_up` covers a
  sender without state.
