# A blocked read of the source defeats `--deadline` and SIGTERM

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** The sender neither exited nor wrote its report.
- **Cause:** It joined its worker threads first, and the first scan checked neither the deadline nor signals.
- **Fix:** A failed push waits 2 s for its workers, stores its result and calls `SenderOptions::on_blocked_input`, in which the
  command exits. A watchdog thread does the same for the first scan, where it writes only `--report`, and for a dry run.
- **Cost:** A scan that outlasts `--deadline` fails the push. A dry run that ends so leaves its temporary directory.
- **Test:** `tests/process/test_input_errors.py::test_blocked_source_defeats_neither_the_deadline_nor_sigterm`, which fails on
  0.3.0. The tester's reproduction passed three times, and its control once.
