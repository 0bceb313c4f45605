# A receiver that restarts with an unreadable frame header in its spool is ejected at every retry

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** One corrupt block on Btrfs gave `storage_error` for good.
- **Cause:** Opening the spool reads the headers of its last segment, and EIO failed it. A repair cannot write a part of such a block either.
- **Fix:** After EIO, the receiver replaces each segment that has unreadable blocks with a copy that has zeros there, and repairs that like other
  damage. A sender's spool still fails.
- **Cost:** The receiver reads its whole spool once, and needs room for one segment.
- **Test:** `tests/process/test_unreadable_spool.py::test_restarted_receiver_repairs_an_unreadable_block`. Its two cases with a header in the block
  fail without the fix. All passed ten times.
