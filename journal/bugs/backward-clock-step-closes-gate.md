# After a backward clock step, a push closes the previous version's gate until that version is re-hashed

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** `wait` reported a change while the receiver linked the version's files.
- **Cause:** The link journal has one interval of ctimes for each inode, and assumes that ctimes only rise.
- **Fix:** A change time below the latest one starts a new interval. The earlier ones stay valid as a snapshot's time
  but not as a file's present time, so they hide no later change.
- **Cost:** Fields are appended to the entries of `links`.
- **Test:**
  `tests/process/test_self_repair.py::test_linking_keeps_the_gate_open_on_change_times_that_are_ahead_of_the_clock`, ten
  times, and the reproduction script. Both set the change time with debugfs; the clock was not stepped.
