# A stop silently appends a truncated record as a whole one if the source of a line filter handles SIGTERM and has a child process

- **Status:** fixed
- **Found by:** the tester of the producer's stop, a model
- **Symptom:** In `produce | grep -v DEBUG`, `produce` has a helper process, and exits at SIGTERM inside the record `price=1234`. The stop reports no loss, and
  `--end` appends `price=12` with a newline. A Java program without a handler of its own gets the same wrong record. Release 0.3.0 spools a prefix.
- **Cause:** `add_trapping_shells` moves such a parent from the plan's sources to its wrappers, and `FlushMonitor` derives `is_input_truncated_` from the sources only.
- **Fix:** `FlushMonitor` also counts a wrapper that is no shell, if it writes a filter's input.
- **Cost:** None
- **Test:**
  `tests/process/test_stop_with_helper_process.py::test_end_does_not_terminate_a_truncated_record_of_a_source_with_a_helper`
  fails without the fix, and passed ten times.
