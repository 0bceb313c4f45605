# One failed `lstat` while a receiver opens a push corrupts its heap, if the label has over 15 characters

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** A receiver's file system fails, and the receiver aborts with "double free" instead of reporting `storage_error`. Every
  generated label is long enough.
- **Cause:** `DatasetSink::open` assigns `write_state_ = {.record = {.transfer = transfer_}, ...}`, whose later initializers do I/O. If one
  throws, the code of GCC 12.2 destroys the nested aggregate's members twice. A program of six lines shows the same.
- **Fix:** The nested initializer names its type, which GCC compiles correctly. A scan of the source for a nested braced
  list that a call follows found one more with a member on the heap and a call that throws, `.endpoint` in
  `send_configuration.cpp`. It has the same change, and no test.
- **Cost:** None
- **Test:** `tests/process/test_failed_status_call.py::test_receiver_survives_an_error_of_lstat`. Its case with a short label passes.
