# `cancel --stream` exits with 0 during an outage although no member has stored it, so readers keep waiting and a take-over continues the stream

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** No member is reachable for the second after `cancel --stream`. The command exits with 0 and the sender stops. Every `tail`
  then waits until the next stream of that name instead of failing, and `--take-over` continues the cancelled stream.
- **Cause:** `SenderSession::cancel` sets `is_unconfirmed` only for a dataset, so a stream's sender exits after at most 1 s without
  `poll_verdict_storage`.
- **Fix:** `cancel --stream` succeeds only once a majority has stored the cancellation, as for a push.
- **Cost:** Without a majority, it exits with 1 after 8 s. The stream stops anyway.
- **Test:** `tests/process/test_stream_cancellation.py::test_stream_stays_cancelled_after_a_successful_cancel`. It passes if the
  members run during `cancel`.
