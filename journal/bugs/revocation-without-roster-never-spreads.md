# After an upgrade from 0.1.0, or a key rotation and a new sender, a member that is absent during `revoke` keeps the gate open when it returns

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** `revoke` exits with 3 and ejects the absent member. That member returns among running neighbours that all hold the revocation, and
  `wait` still exits with 0 for the revoked label.
- **Cause:** Members offer their record only to the neighbours in a roster that it names (`StateFollower::finish_loading`). Here it names none,
  because the entries of the removed key are dropped, and 0.1.0 had no roster reference. `WithdrawalSession::add_revocation` records no roster.
- **Fix:** If the record names no roster, `revoke` adds its own, as a proposal of the lowest generation, which any
  roster decision replaces.
- **Cost:** The next push with another roster needs a majority of that one too.
- **Test:** `tests/process/test_earlier_records.py::test_absent_member_learns_a_revocation_from_a_sender_with_new_key_and_state`. It passes without the
  rotation.
