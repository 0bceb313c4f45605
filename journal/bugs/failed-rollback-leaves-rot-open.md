# A rollback finds a corrupt shared block, and leaves the current version open on it

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** The rollback closed v1 and failed. A job read the same corrupt block in v2.
- **Cause:** Only damage in a base version requested the audit of the dataset.
- **Fix:** Damage in a replica's own stored bytes requests it too.
- **Cost:** A background re-hash of the dataset's versions after such damage.
- **Test:**
  `tests/process/test_known_damage.py::test_rollback_that_cannot_repair_closes_the_version_that_shares_the_block`. The
  reproduction scripts pass with the real binary.
