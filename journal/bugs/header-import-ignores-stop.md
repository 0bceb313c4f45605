# A replacement sender ignores SIGTERM, `Sender::stop` and `--deadline` while it copies a version's frame headers

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** A `send` or `rollback` of a label that the state directory lacks runs until the copy ends: 0.23% of the
  dataset at `--max-rate`, and 2.5 s more for each holder that falls silent. With `--deadline 3s`, a `send` and a
  `rollback` published their version and exited with 0 after 14 s and 12 s.
- **Cause:** `MemberHistory::import_label` and `wait_until_idle` run with an empty `StopEvent` and without the deadline.
  The deadline also does not count that time afterwards.
- **Fix:** The imports of `send`, `rollback` and `--dry-run` wait in `MemberExchange::wait_until`, which fails on a stop
  or at the deadline. Its time counts toward the deadline of the run that follows.
- **Cost:** None
- **Test:** `tests/process/test_stop_of_replacement_sender.py::test_send_ends_while_it_copies_frame_headers` fails
  without the fix, and passed ten times.
