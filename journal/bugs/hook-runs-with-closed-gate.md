# A hook runs on a version whose gate is closed, and counts as successful

- **Status:** fixed
- **Found by:** the clients and storage testers, which are models
- **Symptom:** A pending hook read zeros from a file that was being repaired, exited with 0, and did not run again.
- **Cause:** The hook queue took the hold, but did not compare the files with the snapshot.
- **Fix:** Jobs, hooks and inventories share `check_gate`. A hook that finds a change requests the repair and waits, and
  does not block the hooks of later versions. This covers hooks at start-up, queued hooks and reruns. A hook that is
  already running when damage is found is not repeated, because a hook that writes into its version would then run
  forever.
- **Cost:** One `stat` of each entry before a hook.
- **Test:** `tests/process/test_hook_gate.py::test_hook_waits_for_the_repair_of_its_version`. The reproduction scripts
  pass with the real binary.
