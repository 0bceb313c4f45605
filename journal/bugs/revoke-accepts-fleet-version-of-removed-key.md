# After a key's removal, `revoke` from a new state directory accepts the fleet's version

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** The members have only the new key, and `sender.key` has both. If canaries or absences leave the fleet's version current
  on at most half of the roster, `revoke` of it exits with 0. Its members lose `current`, and the label cannot be restored.
- **Cause:** Members omit untrusted entries from the record that they serve, and `VoteReply` does not say that a label is the stored
  `fleet_label`. `find_fleet_label` finds nothing, which leaves only the count of `is_current` in `check_revocation`.
- **Fix:** A `VoteReply` names the fleet's version of a removed key, with its generation. Until the current key has a
  fleet-wide version, `revoke` believes the latest of those.
- **Cost:** Two new fields in `VoteReply`.
- **Test:** `tests/process/test_revocation_after_changes.py::test_new_state_directory_cannot_revoke_the_fleet_version_of_a_removed_key`.
  It passes if the members keep the old key. The original state directory refuses too.
