# One unreadable block in `links` ejects its member from every push that shares a file

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** The member was ejected as `storage_error`, with "cannot read .../links: Input/output error". The push
  succeeds if the same bytes have changed instead.
- **Cause:** `LinkJournal::load_new_records` throws on `EIO`. `open_for_appending` calls it before it could replace the
  file, so nothing ever does. By reading, the trash collector fails in the same way for hard-linked files.
- **Fix:** Records that fail three times with `EIO` count as torn, so the next change of links replaces the file.
- **Cost:** None
- **Test:** `tests/process/test_link_journal_faults.py::test_damaged_link_journal_stops_no_push`, which was an expected
  failure before the fix.
