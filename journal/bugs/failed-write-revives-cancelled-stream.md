# After a failed write, `cancel` exits with 0 and the next run continues that stream

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** `tail` of the cancelled stream later exited with 0.
- **Cause:** The cancellation was stored after it was announced, and a failure was only logged.
- **Fix:** `cancel` stores it first, and fails otherwise. A resume also fails if a member shows the stream's signed
  cancellation.
- **Cost:** A stream that waits for a majority to resume cannot be cancelled.
- **Test:** `tests/process/test_stale_stream_sender.py::test_cancel_fails_unless_the_cancellation_is_stored` and
  `test_restored_sender_does_not_continue_a_cancelled_stream`: fails on 0.3.0, and passed ten times. The reproductions
  and their controls passed once.
