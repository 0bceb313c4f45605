# If the source changes after some members have published, `send` exits with 1 although every member then publishes

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** A paused or wiped member returned after the source was truncated. The send failed at once, and the member
  then got the version from its neighbours.
- **Cause:** The member asked the sender for bytes that it had to read again, and every read error failed the send.
- **Fix:** After such an error on a complete log, the sender announces the log as released, as in a rollback, and
  continues if a member holds all of it. It fails as before if none does.
- **Cost:** None
- **Test:** `tests/process/test_late_source_change.py::test_late_member_gets_the_version_from_the_others`. It fails
  without the fix, and passed ten times with it.
