# A stop and `--end` turn a truncated line into a complete, wrong record if a filter such as `perl` or `python` precedes a compressor

- **Status:** open
- **Found by:** the first tester of the fixes, a model
- **Symptom:** With `produce | perl -lpe 1 | gzip`, readers get a valid archive whose last line is `price=12` and a newline, where the value is 1234. No report or log
  names a loss. Release 0.3.0 ends with a prefix of the true output.
- **Cause:** `FlushMonitor::may_have_completed_record` recognizes line filters by a list of names, or by a flush that is text, which the compressor hides.
- **Fix:** Not tried yet. The plan: count every filter that writes after the end of its input as a line filter, unless it is a known compressor or byte filter.
- **Cost:** None
- **Test:** `tests/process/test_stop_of_other_programs.py::test_end_does_not_terminate_a_truncated_record_before_a_compressor`. It passes with `grep` as the filter.
