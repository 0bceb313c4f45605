# `tail` requests no repair of a frame that gives EIO

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** Every `tail` failed at the same offset on Btrfs.
- **Cause:** The read error escaped before the damage mark was created.
- **Fix:** The reader treats EIO as a damaged frame. The cursor itself still throws, because a sender's recovery must not take an unreadable
  frame for a torn tail. An unreadable header at a restart is [another bug](unreadable-header-blocks-spool.md).
- **Cost:** None
- **Test:** `tests/process/test_tail_failures.py::test_read_error_in_a_frame_requests_a_repair`
