# After the `revoke` of a canary with the fleet's contents, a repeated `send` of the fleet's version can eject the canary's members

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** v2 has the contents of the fleet's v1, and is revoked after a canary. `send --version v1` then exits with 3, and ejects a
  healthy member of that canary as `version_conflict`: "version v1 has the contents of version v2, which was revoked". Its gate stays
  open. It always happens if the majority answers late, and otherwise in a few runs. Members that have just restarted can be
  ejected too, and the push then fails for `--max-ejected`.
- **Cause:** The sender sets `allows_revoked` for the fleet's contents only in the announcement that commits the label. The member
  confirms its current version before that commit, and `DatasetSink::publish` applies `revokes_contents` with the new generation.
- **Fix:** Under an uncommitted run, a member does not check its installed current version against the revocations
  again. The sender does that before it commits.
- **Cost:** None
- **Test:** `tests/process/test_repeated_push_of_revoked_contents.py::test_late_majority_does_not_eject_a_member_of_the_revoked_canary`.
  It passes if the canary has other contents.
