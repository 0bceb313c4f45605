# One unreadable block in `links` ejects its member from every push that shares a file

- **Status:** open
- **Found by:** the gate tester, a model
- **Symptom:** The member was ejected as `storage_error`, with "cannot read .../links: Input/output error". The push
  succeeds if the same bytes have changed instead.
- **Cause:** `LinkJournal::load_new_records` throws on `EIO`. `open_for_appending` calls it before it could replace the
  file, so nothing ever does. By reading, the trash collector fails in the same way for hard-linked files.
- **Fix:** Not tried yet. Treat a repeated `EIO` as a torn record, so that `open_for_appending` replaces the file.
- **Cost:** None
- **Test:** `tests/process/test_link_journal_faults.py::test_damaged_link_journal_stops_no_push`, an expected failure.
  It passes with changed bytes. It uses Btrfs for the unreadable block, and fails the receiver's `ioctl` calls so that
  it makes hard links.
