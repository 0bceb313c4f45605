# A replacement sender ignores SIGTERM, `Sender::stop` and `--deadline` while it copies a version's frame headers

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** A `send` or `rollback` of a label that the state directory lacks runs until the copy ends: 0.23% of the
  dataset at `--max-rate`, and 2.5 s more for each holder that falls silent. With `--deadline 3s`, a `send` and a
  `rollback` published their version and exited with 0 after 14 s and 12 s.
- **Cause:** `MemberHistory::import_label` and `wait_until_idle` run with an empty `StopEvent` and without the deadline.
  The deadline also does not count that time afterwards.
- **Fix:** Not tried yet. The plan is to pass the sender's stop event and deadline to both.
- **Cost:** None
- **Test:** `tests/process/test_stop_of_replacement_sender.py::test_send_ends_while_it_copies_frame_headers`. It passes
  with a new label, whose import happens during the run. `Sender::stop` was not run; SIGTERM calls it.
