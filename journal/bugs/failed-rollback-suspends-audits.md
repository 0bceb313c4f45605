# After a `rollback` or repeated `send` fails without a majority, the receiver neither closes nor restores that version

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** `verify` without write access reports corruption, and the gate is open 70 s later. An extra file closes the gate and is not removed. Release 0.3.0 removes it after a failed `send`.
- **Cause:** `DiskReplicaStore::get_replica_state` returns `kVerifying` for a replica that has finished verifying but withholds its publication. The auditor defers or skips the version for as long as that replica exists.
- **Fix:** The auditor takes over the version of a replica that has verified its log and may not publish it.
- **Cost:** None
- **Test:** `tests/process/test_blocked_repairs.py::test_verify_without_write_access_closes_the_version_of_a_failed_command`, `tests/process/test_blocked_repairs.py::test_extra_file_is_removed_from_the_version_of_a_failed_command`. They failed in ten of ten runs before the fix.
