# One failed `lstat` while a receiver opens a push corrupts its heap, if the label has over 15 characters

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** A receiver's file system fails, and the receiver aborts with "double free" instead of reporting `storage_error`. Every
  generated label is long enough.
- **Cause:** `DatasetSink::open` assigns `write_state_ = {.record = {.transfer = transfer_}, ...}`, whose later initializers do I/O. If one
  throws, the code of GCC 12.2 destroys the nested aggregate's members twice. A program of six lines shows the same.
- **Fix:** Not tried yet. Do the I/O before the initializer. Check each other nested aggregate that a throwing call follows, such as
  `.endpoint` in `send_configuration.cpp` and `.transfer` in `SendRun::report_blocked_scan`.
- **Cost:** None
- **Test:** `tests/process/test_failed_status_call.py::test_receiver_survives_an_error_of_lstat`. Its case with a short label passes.
