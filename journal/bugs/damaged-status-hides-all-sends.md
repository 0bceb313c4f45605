# One damaged `status.json` hides every dataset and stream of a state directory from `status` and the monitor

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** `status --state-dir` printed only a JSON parse error without the path, and exited with 1. The monitor had
  no `send_state` series, and `monitor_errors` was 1. That lasts until the next run of the damaged name.
- **Cause:** `load_final_status` throws, and neither `get_send_statuses` nor `HistoryReader::read_histories` handles
  that for one name.
- **Fix:** Not tried yet. Fall back to the latest report, and name the file in a warning.
- **Cost:** None
- **Test:** `tests/process/test_damaged_final_status.py::test_dataset_is_shown_beside_an_ended_stream`, an expected
  failure. It passes with an intact file.
