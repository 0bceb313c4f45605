# A sender that starts with a closed stderr writes its log into the `--events` file

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** After `treecast send ... --events FILE 2>&-`, the file has log lines, which are not JSON.
- **Cause:** The file gets descriptor 2, because `main` does not reserve closed standard descriptors.
- **Fix:** `main` opens `/dev/null` on each closed standard descriptor, in the opposite direction, so that its use still
  fails.
- **Cost:** None
- **Test:** `tests/process/test_closed_descriptors.py::test_events_file_has_no_log_lines`, run ten times. With
  `2>/dev/null`, the file has only events.
