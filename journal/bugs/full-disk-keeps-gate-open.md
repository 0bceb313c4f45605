# `verify` leaves the gate open on a full disk, or without write access

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `verify` reported damage, and `wait` then started a job on it.
- **Cause:** Closing a gate created a file, and after that failed the receiver was not told.
- **Fix:** If the mark cannot be stored, `mark_damaged` deletes the snapshot. `verify` always reports the dataset to the
  receiver, which re-hashes it and sets the marks itself. Failed audits are repeated. For a user without write access,
  the gate closes only once a running receiver has found the damage.
- **Cost:** Any local user can start a background re-hash of a dataset, once in each period of 30 s.
- **Test:** `tests/process/test_known_damage.py::test_verify_closes_the_gate_on_a_full_disk` and
  `test_verify_without_write_access_has_the_receiver_close_the_gate`. The reproduction scripts pass with the real
  binary.
