# `rollback` confirms a corrupt copy without reading it

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** A rollback to a member's latest transfer exited with 0, and a job read a corrupt byte.
- **Cause:** The member resumed its open replica, which compares only metadata for a new generation.
- **Fix:** A rollback announces a `verification_generation`, and an open replica or standby re-hashes once for each
  higher value. A `reload` keeps the value.
- **Cost:** One announcement field. Such a rollback takes as long as a re-hash.
- **Test:** `tests/process/test_known_damage.py::test_rollback_to_the_latest_transfer_repairs_a_corrupt_copy`. The
  reproduction scripts pass with the real binary.
