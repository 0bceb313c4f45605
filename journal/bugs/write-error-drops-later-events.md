# After one failed write to `--events`, a sender drops every later event of its run

- **Status:** open
- **Found by:** the connectors tester, a model
- **Symptom:** The disk of the events file is full for a moment. The sender logs one error, and writes no later event,
  which for a stream can last all day. A partial write also left a line that is not JSON.
- **Cause:** `write_event` returns while the stream's error flag is set, and nothing clears the flag.
- **Fix:** Not tried yet. Keep the unwritten bytes, and write them before the next event.
- **Cost:** None
- **Test:** `tests/process/test_event_output_faults.py::test_events_are_written_once_the_disk_has_space`, run ten times.
  Without the full disk, the file has the event.
