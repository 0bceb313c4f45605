# A stop and `--end` can turn a truncated line into a wrong last record if a script filters the lines before a compressor, as in `produce | filter.py | gzip`

- **Status:** open
- **Found by:** the producer fixer, a model
- **Symptom:** The source had no SIGTERM handler, and died inside a line. The script completed the line, and the
  decompressed stream ended with that record. The stop named no loss.
- **Cause:** `FlushMonitor::may_have_completed_record` sees only the last stage's output, and knows the line filters of
  earlier stages only by name.
- **Fix:** Tried: dropping the flush of known line filters covers `grep`, `sed`, `awk`, `cut`, `jq` and `rg`. An unknown
  first stage that writes at the end of its input has the same counters as `gzip` in `produce | gzip | tail -c +N`,
  whose flush must be kept. The sender would have to read the pipes between the stages. A source that finishes its
  record on SIGTERM avoids the bug.
- **Cost:** None
- **Test:** `tests/process/test_stop_invents_output.py::test_compressor_hides_no_completed_record`, whose case with a
  script is an expected failure.
