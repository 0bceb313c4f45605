# `retire` on one fleet deletes the dataset on another that shares the state directory, the key and the member names

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** A state directory sends a dataset to a staging fleet, and then for the first time to production, which has the same
  names at other addresses. A later `retire` with the staging roster exits with 0, and every production member deletes its version.
- **Cause:** `confirm_fleet` accepts a fleet that has nothing of the dataset, and the sender then gives it the staging fleet's entries.
  From then on both fleets hold a run that the state directory knows, so `shares_run` accepts either roster. The retirement names its
  members by name, and the record spreads between the fleets through the addresses in its rosters.
- **Fix:** Members that have nothing of the dataset no longer confirm the fleet, so that first push exits with 2.
- **Cost:** A fleet that is both renumbered and wiped needs a new state directory.
- **Test:** `tests/process/test_state_directory_of_two_fleets.py::test_retire_on_one_fleet_keeps_the_version_of_the_other`. It passes if
  production's push has its own state directory.
