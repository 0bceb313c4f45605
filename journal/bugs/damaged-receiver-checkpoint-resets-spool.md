# A damaged checkpoint resets a receiver's spool, and can lose confirmed, unread bytes

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** A false late join or ejection; with a damaged `synced` record too, every segment was deleted.
- **Cause:** A damaged checkpoint was read as a spool that begins at offset 0.
- **Fix:** It is rebuilt from the segments. `synced` has a copy of the offset of a late join.
- **Cost:** One field in `synced`.
- **Test:** `tests/process/test_stream_branches.py::test_receiver_with_a_damaged_checkpoint_keeps_its_trimmed_spool`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
