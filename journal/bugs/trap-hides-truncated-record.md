# A stop silently appends half a line as a whole record if a shell with a trap has written it to a line filter and waits for a command with redirected output

- **Status:** fixed
- **Found by:** the tester of the producer's stop, a model
- **Symptom:** `(trap cleanup EXIT; printf 'host1 '; check >/dev/null && echo up) | grep -v DEBUG` is stopped during `check`. The stop reports no loss, and
  `--end` appends `host1 ` with a newline. Release 0.3.0 spools a prefix.
- **Cause:** `FlushMonitor` counts no shell that is a wrapper as a truncated source, and the terminated command does not write the filter's pipe.
- **Fix:** A shell whose command the stop has interrupted counts as a truncated source.
- **Cost:** After such a shell, a line filter's flush is dropped and reported. One test that expected a script's flush
  there now expects it only of a filter that copies bytes
- **Test:** `tests/process/test_stop_inside_shell_record.py::test_end_does_not_terminate_a_record_that_a_shell_has_begun`, whose control has no trap.
