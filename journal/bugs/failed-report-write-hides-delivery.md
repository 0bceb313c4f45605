# A delivered push exits with 1 and prints no verdict if `--report` cannot be written

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** Only "No space left on device", although every member had published.
- **Cause:** The write threw after the verdict.
- **Fix:** The error is logged, an earlier report at that path is removed, and the verdict decides the exit code.
- **Cost:** Exit code 0 no longer implies that `--report` was written. The state directory has the report too.
- **Test:** `tests/process/test_report_write_failure.py::test_failed_report_write_keeps_the_verdict`
