# `StreamReader::read` skips up to 1 MiB if it is called again after a transient error

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** The first `read()` throws `Error` for `EMFILE` or `EIO`. The next call continues after the first frame,
  and the stream ends normally: 1,951,424 of 3,000,000 bytes. After the error, `get_offset()` is already past that
  frame, so a consumer that stores it skips the frame too.
- **Cause:** `read_frame` calls `check_first_offset`, which reads `history` and can throw, after `SpoolReader::read` has
  advanced past the frame.
- **Fix:** `SpoolReader` makes every check before it advances, also on the `read_appended` path, and `open_transfer`
  sets `files_` last.
- **Cost:** None
- **Test:** `tests/process/test_reader_retry.py::test_read_skips_no_bytes_after_descriptor_exhaustion`, run ten times.
  With enough descriptors, the same program reads every byte.
