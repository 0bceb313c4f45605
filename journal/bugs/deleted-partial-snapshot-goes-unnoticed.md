# If a group's partial snapshot is deleted, its members' `wait` checks none of that group's files

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** `wait` passed a changed file. A damaged partial snapshot closed the group's gate for good.
- **Cause:** A reader used the partial snapshots that it found, and the receiver checked only the whole one.
- **Fix:** Each partial snapshot lists the groups that have one, and `snapshot.other` is required. The receiver also
  checks the partial snapshots, and renews them after a re-hash.
- **Cost:** One field is appended to the snapshot record.
- **Test:** `tests/process/test_unobserved_changes.py::test_lost_partial_snapshot_closes_the_gate_until_it_is_restored`.
  It fails without the fix, and passed ten times with it.
