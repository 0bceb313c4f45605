# After one read error, `tail --from-offset latest` prints the whole stored stream

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** One read of the transfer record failed with `EIO`. `tail` printed all 9 MB that the receiver held, and
  exited with 0. After the same error, `tail --list` calls the current stream `replaced`.
- **Cause:** `TransferRecords::load_all` omits an unreadable record. `SpoolReader::open_transfer` takes that for a
  stream that has not begun, and changes the start to `kEarliest`.
- **Fix:** Not tried yet. Change the start only if the record is absent, and repeat the read.
- **Cost:** None
- **Test:** `tests/process/test_tail_start_after_read_error.py::test_latest_prints_no_held_byte`, an expected failure.
  It passes without the error.
