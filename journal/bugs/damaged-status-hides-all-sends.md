# One damaged `status.json` hides every dataset and stream of a state directory from `status` and the monitor

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** `status --state-dir` printed only a JSON parse error without the path, and exited with 1. The monitor had
  no `send_state` series, and `monitor_errors` was 1. That lasts until the next run of the damaged name.
- **Cause:** `load_final_status` throws, and neither `get_send_statuses` nor `HistoryReader::read_histories` handles
  that for one name.
- **Fix:** A damaged status file is named in a warning. Its transfer is shown as `interrupted`, with that error, and the
  others as usual. The latest report cannot stand in, because a run that fails to start stores none.
- **Cost:** None
- **Test:** `tests/process/test_damaged_final_status.py::test_dataset_is_shown_beside_an_ended_stream`.
  It passes with an intact file.
