# A stream or push that fails to start is shown as delivered, and raises no alert

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** A stream restarts with a new base while its producer cannot be executed: `status` says "delivered, 0B spooled, 7B confirmed".
  A push that fails on a full state disk leaves the previous "delivered" in `--report`.
- **Cause:** The new transfer was stored before the previous `status.json` was removed, and only a run that had started wrote `--report`.
- **Fix:** `status.json` is removed before another transfer is stored. An error at the start with exit code 1 writes a failed `--report` and
  final status; if the state disk is full, the status is `interrupted`. Such a run has no entry in `reports`.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_stream_whose_producer_cannot_start_is_not_shown_as_delivered`,
  `tests/process/test_stored_verdicts.py::test_push_that_fails_to_start_replaces_the_previous_report`. Both reproductions and their controls
  were rerun, and pass.
