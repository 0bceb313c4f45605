# A control request from a send's last callbacks blocks the send until that request's timeout

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** `cancel_send` from a callback at the end of a delivered push took 15 s, and `eject_member` 60 s, before
  they threw "no sender answers". `reload_roster` still blocked after 100 s; its timeout is 600 s. `deadline` did not
  end the wait.
- **Cause:** `SendRun::run` waits for the callbacks in `SendObserver::wait_until_idle`, while the control socket is open
  but no longer served.
- **Fix:** The control socket closes once the final status is stored, before the wait for the callbacks. A refused
  withdrawal closes it too.
- **Cost:** None
- **Test:** `tests/process/test_library_send_errors.py::test_cancellation_after_the_verdict_fails_at_once`.
  The same requests from earlier callbacks did not block.
