# One unreadable record of a stream, even of an ended one, ejects its member from every later stream of that name

- **Status:** open
- **Found by:** the upgrade tester, a model
- **Symptom:** With `EIO` in `ID.checkpoint`, `ID.synced` or `history`, the resumed stream and the next one both ejected the member as
  `storage_error`, and `tail` failed. The same records are rebuilt if their bytes have changed.
- **Cause:** `SpoolFiles::load_checkpoint` and `StreamHistory::load` throw on `EIO`. `StreamSink::open` calls both, and `ReplacedSpools` loads the
  checkpoint of every earlier stream, so nothing ever deletes or rewrites the file.
- **Fix:** Not tried yet. On a receiver and in `tail`, treat `EIO` in these records as damage. `synced` is overwritten in place, so it must be
  replaced.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_record_of_an_ended_stream_stops_no_later_stream`, an expected failure. It
  passes if the bytes change without `EIO`.
