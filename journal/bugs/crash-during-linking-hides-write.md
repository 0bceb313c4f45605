# After a receiver crashes while linking, the gate misses a write within 5 s that restores the modification time

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** The receiver was killed at its first `link`. A file of the previous version was then changed, and `wait`
  exited with 0.
- **Cause:** The link journal announces an interval of 5 s before it changes links, and a crash leaves that interval in
  force.
- **Fix:** An announced interval is stored apart from the confirmed times, and is trusted only while its writer holds a
  lock on the journal. Otherwise the version needs a re-hash, as after a reboot, which `wait` does itself if no receiver
  runs. Later linking keeps that doubt until the receiver has renewed the snapshot.
- **Cost:** After such a crash, jobs wait for a re-hash. Fields are appended to the entries of `links`. A `wait` of an
  earlier release sees a closed gate during a batch of links.
- **Test:** `tests/process/test_unobserved_changes.py::test_write_after_a_crash_during_linking_closes_the_gate`. It
  fails without the fix, and passed ten times with it.
