# The documented deletion of a replaced stream frees no spool space

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The live stream stopped with `spool_unread`.
- **Cause:** The receiver listed the segments once, and waited for read marks of deleted files.
- **Fix:** Trimming drops a segment whose file is missing.
- **Cost:** None
- **Test:** `tests/process/test_spool_trimming.py::test_deleting_a_replaced_stream_frees_its_share_of_the_spool`
