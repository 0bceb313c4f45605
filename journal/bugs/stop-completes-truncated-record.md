# A stop and `--end` turn a truncated line into a complete, wrong record if the producer is a pipeline such as `produce | grep` or `produce | jq`

- **Status:** fixed
- **Found by:** the first tester of the fixes, a model
- **Symptom:** A source that uses stdio writes blocks of 4096 bytes, so SIGTERM leaves its output inside a line. The filter takes that
  fragment for a last record. Readers got `{"id":"104388","v":"7"}` and a newline from `jq`, where the value is 730716, and `10 0` from `awk`
  for `104681 104681`. `grep` and `cut` also add the newline, so a reader cannot tell the record from a real one. The stop exits with
  `--stop-exit-code`, and no report or log names a loss. Release 0.3.0 ends with a prefix of the true output.
- **Cause:** `FlushMonitor::verify_flush` accepts whatever a filter writes from its memory as its trailer, and `--end` and `--end-previous`
  append it. A resume discards it, and is right.
- **Fix:** A filter has usually consumed the source's last byte before the stop, so the sender cannot look at it. If the
  stop terminates a source other than `sleep` or a shell with a trap, the flush is dropped and reported unless only
  known compressors and copying programs have written after the end of their input, according to `wchar`. Earlier
  attempts listed the line filters, tested the flush for text and trusted a source's handler, and each missed cases.
- **Cost:** The flush of any other buffering filter is dropped and reported even if every record was whole. A
  line-buffered filter loses nothing.
- **Test:** `tests/process/test_stop_invents_output.py::test_end_does_not_terminate_a_record_that_the_stop_truncated`
  fails without the fix. It and `test_compressor_hides_no_completed_record` passed ten times.
