# After every member is renamed, `send` exits with 2 even with `--force-roster`

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** The members keep their addresses, disks and key, but get new names. `send --force-roster` says that the state directory
  belongs to another fleet.
- **Cause:** `check_same_fleet` requires a shared name, even if the key and the addresses are the same.
- **Fix:** Under a known key, a shared address is enough if the members' records confirm the fleet, as for a shared
  name.
- **Cost:** None
- **Test:** `tests/process/test_fleet_replacement.py::test_force_roster_accepts_a_fleet_whose_members_were_all_renamed`. It passes with
  release 0.3.0.
