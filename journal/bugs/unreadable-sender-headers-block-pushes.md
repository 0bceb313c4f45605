# One unreadable block in a sender's stored headers of an earlier version fails every later push

- **Status:** open
- **Found by:** the upgrade tester, a model
- **Symptom:** `send` exited with 1 and "cannot read .../transfers/ID/headers: Input/output error". The file only tells which chunks to skip, and
  changed bytes in it do no harm. `EIO` in `desired-state`, `generation` or `transfer` also failed every push, and in `summary` or `labels/LABEL`
  a rollback; each command succeeds if those bytes have changed instead. The error names the file, but not the remedy.
- **Cause:** The reuse index reads the headers of earlier transfers without handling `EIO`, and only later deliveries would delete them.
- **Fix:** Not tried yet. Stop reading an earlier transfer's headers at `EIO`, as at a damaged header. For the records, name the remedy in the error.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_headers_of_an_earlier_version_stop_no_push`, an expected failure. It
  passes if the bytes change without `EIO`.
