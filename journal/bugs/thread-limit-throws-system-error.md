# At the thread limit, `Sender` throws `std::system_error` in place of `Error` or a failed report

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** With `EAGAIN` from `clone3`, `send_dataset` threw "Resource temporarily unavailable", also after the send
  had started. A program that catches the documented exceptions aborts.
- **Cause:** The constructor of `std::thread` throws, and `Sender::Implementation::send` and `SendRun::run_sessions`
  handle only `Error`.
- **Fix:** Not tried yet. Convert the exception where threads are created.
- **Cost:** None
- **Test:** `tests/process/test_library_send_errors.py::test_send_at_the_thread_limit_throws_no_other_exception`, an
  expected failure. It passes without the error.
