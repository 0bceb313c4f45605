# After several stops of a stalled stream, its sender no longer exits at SIGTERM

- **Status:** fixed
- **Found by:** the tester of the stream ends, a model
- **Symptom:** With one member down and a producer that flushes 60 MB, the fourth stop needed SIGKILL.
- **Cause:** Each stop may spool up to 192 MiB beyond `--buffer`, and earlier stops' bytes count toward that. Once `append` takes nothing,
  `StreamSendInput::drain_input` never ends, because its timeout applies only without pending bytes.
- **Fix:** The buffer is extended from the unreleased size.
- **Cost:** Each stop of a stalled stream can add up to 128 MiB to its spool.
- **Test:** `tests/process/test_stream_stops.py::test_repeatedly_stopped_sender_exits_while_no_input_is_released`
