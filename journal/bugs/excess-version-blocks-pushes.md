# A version that a job or the monitor once held is never deleted, and the host misses every later push

- **Status:** fixed
- **Found by:** the storage and clients testers, which are models
- **Symptom:** Each later push ejected the host for lack of space, also after a restart.
- **Cause:** Only a publication cleaned up, and it needed that space first. Inventories took a job's hold.
- **Fix:** Surplus versions are also retired when a transfer opens, at start-up and every 30 s. That sweep keeps the
  current version, the fleet's and those of open transfers, and waits while a hook runs. Inventories take no hold.
- **Cost:** An idle receiver lists two directories of each dataset every 30 s.
- **Test:** `tests/process/test_version_holds.py::test_released_version_leaves_room_for_the_next_push` and
  `test_restart_during_a_push_deletes_a_released_version_and_keeps_the_current_one`. The reproduction scripts pass with the real binary.
