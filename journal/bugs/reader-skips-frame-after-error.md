# `StreamReader::read` skips up to 1 MiB if it is called again after a transient error

- **Status:** open
- **Found by:** the connectors tester, a model
- **Symptom:** The first `read()` throws `Error` for `EMFILE` or `EIO`. The next call continues after the first frame,
  and the stream ends normally: 1,951,424 of 3,000,000 bytes. After the error, `get_offset()` is already past that
  frame, so a consumer that stores it skips the frame too.
- **Cause:** `read_frame` calls `check_first_offset`, which reads `history` and can throw, after `SpoolReader::read` has
  advanced past the frame.
- **Fix:** Not tried yet. Check before the offset advances, or keep the frame for the next call. By reading only: a call
  within 200 ms after a refusal for a take-over takes the `read_appended` path and returns data, and an error in
  `SpoolReader::open_transfer` leaves `files_` set, so the next call omits the check for abandoned bytes and the start
  position.
- **Cost:** None
- **Test:** `tests/process/test_reader_retry.py::test_read_skips_no_bytes_after_descriptor_exhaustion`, run ten times.
  With enough descriptors, the same program reads every byte.
