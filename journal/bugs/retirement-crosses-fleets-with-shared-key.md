# A failed `send` applies the `retire` of another fleet that shares the state directory, the key and the member names

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** After `retire` on a staging fleet, a `send` to production that fails at its deadline deletes production's version. Without
  `retire`, production also loses `current` if staging has later bound the same label to another checksum.
- **Cause:** Under the same key, `check_same_fleet` takes equal names at other addresses for a renumbered fleet. The sender offers its
  stored entries as soon as it has read a majority.
- **Fix:** If no member has kept both its name and its address, a command first reads the members' records without
  offering its own. It continues only if one has an entry from a run that the state directory knows. Otherwise it exits with 2.
- **Cost:** After a renumbering, the first command reads the members before it scans. A state directory of which the
  members have no entry left must be replaced then.
- **Test:** `tests/process/test_fleets_with_shared_key.py::test_failed_send_does_not_apply_the_retirement_of_another_fleet`. It passes
  without `retire`.
