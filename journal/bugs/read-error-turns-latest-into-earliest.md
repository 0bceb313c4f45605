# After one read error, `tail --from-offset latest` prints the whole stored stream

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** One read of the transfer record failed with `EIO`. `tail` printed all 9 MB that the receiver held, and
  exited with 0. After the same error, `tail --list` calls the current stream `replaced`.
- **Cause:** `TransferRecords::load_all` omits an unreadable record. `SpoolReader::open_transfer` takes that for a
  stream that has not begun, and changes the start to `kEarliest`.
- **Fix:** Without a readable transfer record, `select_transfer` takes the last stream of the history for `latest`, so
  the reader starts at its end. If the history is damaged too, `tail` fails. `tail --list` takes the current stream from
  the history in the same way.
- **Cost:** None
- **Test:** `tests/process/test_tail_start_after_read_error.py::test_latest_prints_no_held_byte` fails without the fix.
  That file also covers `--list`.
