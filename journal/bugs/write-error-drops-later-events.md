# After one failed write to `--events`, a sender drops every later event of its run

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** The disk of the events file is full for a moment. The sender logs one error, and writes no later event,
  which for a stream can last all day. A partial write also left a line that is not JSON.
- **Cause:** `write_event` returns while the stream's error flag is set, and nothing clears the flag.
- **Fix:** `EventWriter` keeps the unwritten lines and repeats the write five times a second. It truncates an incomplete
  line, and logs how many events remain unwritten at the exit.
- **Cost:** None
- **Test:** `tests/process/test_event_output_faults.py::test_events_are_written_once_the_disk_has_space` and
  `::test_full_disk_leaves_no_incomplete_event`, ten times.
