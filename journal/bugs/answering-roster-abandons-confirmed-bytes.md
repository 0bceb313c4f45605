# If all members answer, `--take-over` silently abandons confirmed bytes that only removed members hold

- **Status:** fixed
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** Three of five members confirm 12 MB, and two are ejected at 3 MB. A `reload` removes two holders, and the third gets a new disk, or it
  removes all three. After the loss of the sender, `--take-over` continues at 3 MB, with no warning and without `--force-roster`. The removed
  members still run and hold the bytes.
- **Cause:** `TakeOverSession::has_majority` skips `lacks_released_bytes` once every member has answered, although the announcement says that
  more was confirmed. [The earlier fix](reload-leaves-confirmed-bytes-on-minority.md) covers only a silent holder.
- **Fix:** Before its fence, a take-over fails if no member reaches the announced release point, unless `--force-roster`
  is given. A state directory that holds the stream resumes as before.
- **Cost:** A take-over after the loss of every holder needs `--force-roster`.
- **Test:** `tests/process/test_take_over_without_holders.py::test_take_over_keeps_confirmed_bytes_that_only_removed_members_hold`. It passes if
  the `reload` removes nobody.
