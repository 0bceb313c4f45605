# A sender that starts with a closed stderr writes its log into the `--events` file

- **Status:** open
- **Found by:** the connectors tester, a model
- **Symptom:** After `treecast send ... --events FILE 2>&-`, the file has log lines, which are not JSON.
- **Cause:** The file gets descriptor 2, because `main` does not reserve closed standard descriptors.
- **Fix:** Not tried yet. Reserve the descriptors 0 to 2 at the start, so that reading a closed stdin and writing a
  closed stdout still fail. A receiver that starts with all three closed has `receiver.lock` as its stderr.
- **Cost:** None
- **Test:** `tests/process/test_closed_descriptors.py::test_events_file_has_no_log_lines`, run ten times. With
  `2>/dev/null`, the file has only events.
