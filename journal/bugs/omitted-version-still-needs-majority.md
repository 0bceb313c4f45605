# The documented remedy for a lost majority, to omit `--version`, waits too

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The repeated `send` waited for the same majority.
- **Cause:** It resumed the unfinished label.
- **Fix:** No push publishes on a minority any more. The documented remedy is a roster of the remaining members, with `--force-roster`.
- **Cost:** None
- **Test:** `tests/process/test_majority_read.py::test_forced_roster_publishes_on_the_members_that_remain`. It replaces the reproduction, and passes
  on 0.3.0 too, because only the manual was wrong.
