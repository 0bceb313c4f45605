# If the inotify limits are reached, a receiver publishes a file that another process changed during the receiver's own write

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** With `inotify_add_watch` failing, `send` exited with 0 and the gate was open on a wrong byte.
- **Cause:** A watch that could not be added reported that no other process had written.
- **Fix:** `detect_other_writer` reports that it could not watch, and the transfer is then re-hashed before its
  publication. A failed `inotify_init1` is repeated.
- **Cost:** Without inotify, each push is read once more.
- **Test:** `tests/process/test_unobserved_changes.py::test_write_during_the_receivers_own_is_found_without_inotify`. It
  fails without the fix, and passed ten times with it.
