# A stop and `--end` turn a truncated line into a complete, wrong record if the producer is a pipeline such as `produce | grep` or `produce | jq`

- **Status:** open
- **Found by:** the first tester of the fixes, a model
- **Symptom:** A source that uses stdio writes blocks of 4096 bytes, so SIGTERM leaves its output inside a line. The filter takes that
  fragment for a last record. Readers got `{"id":"104388","v":"7"}` and a newline from `jq`, where the value is 730716, and `10 0` from `awk`
  for `104681 104681`. `grep` and `cut` also add the newline, so a reader cannot tell the record from a real one. The stop exits with
  `--stop-exit-code`, and no report or log names a loss. Release 0.3.0 ends with a prefix of the true output.
- **Cause:** `FlushMonitor::verify_flush` accepts whatever a filter writes from its memory as its trailer, and `--end` and `--end-previous`
  append it. A resume discards it, and is right.
- **Fix:** Not tried yet. The plan: the sender holds the filter's input pipe, so it can suspend the filter, look at the source's last byte, and
  drop and report a flush that ends with a newline if that input does not.
- **Cost:** None
- **Test:** `tests/process/test_stop_invents_output.py::test_end_does_not_terminate_a_record_that_the_stop_truncated`. It passes with `cat`
  as the filter.
