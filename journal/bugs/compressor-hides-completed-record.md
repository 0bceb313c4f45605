# A stop and `--end` can turn a truncated line into a wrong last record if a script filters the lines before a compressor, as in `produce | filter.py | gzip`

- **Status:** fixed
- **Found by:** the producer fixer, a model
- **Symptom:** The source had no SIGTERM handler, and died inside a line. The script completed the line, and the
  decompressed stream ended with that record. The stop named no loss.
- **Cause:** `FlushMonitor::may_have_completed_record` sees only the last stage's output, and knows the line filters of
  earlier stages only by name.
- **Fix:** The list names the safe programs instead, at every stage; see `stop-completes-truncated-record`.
- **Cost:** See there.
- **Test:** `tests/process/test_stop_invents_output.py::test_compressor_hides_no_completed_record` and
  `tests/process/test_stop_of_other_programs.py::test_end_does_not_terminate_a_truncated_record_before_a_compressor`
  fail without the fix, and passed ten times.
