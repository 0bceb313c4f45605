# At the thread limit, `Sender` throws `std::system_error` in place of `Error` or a failed report

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** With `EAGAIN` from `clone3`, `send_dataset` threw "Resource temporarily unavailable", also after the send
  had started. A program that catches the documented exceptions aborts.
- **Cause:** The constructor of `std::thread` throws, and `Sender::Implementation::send` and `SendRun::run_sessions`
  handle only `Error`.
- **Fix:** `Sender`, `Receiver` and `Monitor` convert the exception to `Error`, and in a send's event loop it becomes a
  failed report. `verify` continues on fewer threads. Only `Sender` has a test.
- **Cost:** None
- **Test:** `tests/process/test_library_send_errors.py::test_send_at_the_thread_limit_throws_no_other_exception`.
  It passes without the error.
