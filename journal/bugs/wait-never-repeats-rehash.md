# After a reboot without a running receiver, one read error keeps `wait` waiting although the version is intact

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** `wait` ran until its timeout after a block had read wrongly once.
- **Cause:** `wait` remembered a failed re-hash for its whole run.
- **Fix:** It repeats the re-hash after 2 s, and then at doubling intervals. It also asks a running receiver for one.
- **Cost:** None
- **Test:** `tests/process/test_unobserved_changes.py::test_wait_repeats_a_failed_rehash`. It fails without the fix, and
  passed ten times with it.
