# After an interrupted `revoke` and a promotion of that version, every `send` and `rollback` of it fails

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** `revoke` of a canary gets SIGTERM or SIGINT while one member has its proposal, and the version is promoted while that member
  is down. Once it returns, each fleet-wide `send` or `rollback` of the label fails with "a `revoke` ... was interrupted; repeat it". The
  repeated `revoke` exits with 2, because the label is the fleet's version, and changes nothing. After the next push, the operator cannot
  return to that version.
- **Cause:** Only the run that signed a proposal abandons it: `has_scope_of` requires an equal generation, and
  `WithdrawalSession::add_final_entries` covers only its own. A refused `revoke` leaves earlier proposals open, and a signal skips that function.
- **Fix:** After its majority read, every push, rollback and refused `revoke` abandons the open proposals for the
  fleet's version, as their own runs would. The next push therefore frees the label before it replaces it.
- **Cost:** None
- **Test:** `tests/process/test_stale_revocation_proposal.py::test_rollback_succeeds_after_the_repeated_revoke_was_refused`. It passes if
  no member has stored the proposal.
