# One unreadable record of a stream, even of an ended one, ejects its member from every later stream of that name

- **Status:** fixed
- **Found by:** the upgrade tester, a model
- **Symptom:** With `EIO` in `ID.checkpoint`, `ID.synced` or `history`, the resumed stream and the next one both ejected the member as
  `storage_error`, and `tail` failed. The same records are rebuilt if their bytes have changed.
- **Cause:** `SpoolFiles::load_checkpoint` and `StreamHistory::load` throw on `EIO`. `StreamSink::open` calls both, and `ReplacedSpools` loads the
  checkpoint of every earlier stream, so nothing ever deletes or rewrites the file.
- **Fix:** `read_record_if_readable` takes three failed reads for damage. The receiver and `tail` use it for the
  checkpoint, `synced`, the history and the abandoned range, and an unwritable `synced` is replaced. A sender still
  reports the read error, because only its checkpoint has its keys and take-overs.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_record_of_an_ended_stream_stops_no_later_stream`,
  on Btrfs, ten times.
