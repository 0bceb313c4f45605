# `--report /dev/stdout >>LOG` erases the log

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The log held only the report.
- **Cause:** The path resolved to the log, and the report was renamed over it.
- **Fix:** A report path that is stdout, stderr or a file that the process appends to is refused with exit code 2.
- **Cost:** None
- **Test:** `tests/process/test_ambiguous_options.py::test_report_never_replaces_a_log`, which fails on 0.3.0. The tester's
  reproduction passed three times, and its control once.
