# After a backward clock step, a push closes the previous version's gate until that version is re-hashed

- **Status:** open
- **Found by:** the pushes tester, a model
- **Symptom:** `wait` reported a change while the receiver linked the version's files.
- **Cause:** The link journal has one interval of ctimes for each inode, and assumes that ctimes only rise.
- **Fix:** Not tried yet. Store a list of intervals. One wider interval would hide other processes' changes.
- **Cost:** None
- **Test:**
  `tests/process/test_self_repair.py::test_linking_keeps_the_gate_open_on_change_times_that_are_ahead_of_the_clock`, an
  expected failure.
