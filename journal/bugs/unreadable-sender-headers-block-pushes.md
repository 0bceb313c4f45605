# One unreadable block in a sender's stored headers of an earlier version fails every later push

- **Status:** fixed
- **Found by:** the upgrade tester, a model
- **Symptom:** `send` exited with 1 and "cannot read .../transfers/ID/headers: Input/output error". The file only tells which chunks to skip, and
  changed bytes in it do no harm. `EIO` in `desired-state`, `generation` or `transfer` also failed every push, and in `summary` or `labels/LABEL`
  a rollback; each command succeeds if those bytes have changed instead. The error names the file, but not the remedy.
- **Cause:** The reuse index reads the headers of earlier transfers without handling `EIO`, and only later deliveries would delete them.
- **Fix:** The reuse index stops at `EIO`. The headers of a resumed transfer and the journal of a delivered one are
  replaced with a copy of their readable blocks. A dataset's other records count as damaged after three failed reads,
  and are rebuilt.
- **Cost:** A resume reads its stored headers once more.
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_state_of_an_earlier_version_stops_no_command`, for
  seven files on Btrfs, ten times.
