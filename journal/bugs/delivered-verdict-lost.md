# `send` says "delivered" although no member has stored the verdict

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** An absent member stayed on the old version.
- **Cause:** The sender exited 1 s after the verdict in any case.
- **Fix:** It asks five more members each second until enough have stored the verdict. After `--eject-after` or an interruption, it fails resumably.
- **Cost:** A sender that is cut off at its verdict runs for up to `--eject-after` longer.
- **Test:** `tests/process/test_command_order.py::test_send_fails_resumably_if_nobody_stores_its_verdict`. The test fails on 0.3.0 and passes now. The
  reproduction was rerun once, and passed.
