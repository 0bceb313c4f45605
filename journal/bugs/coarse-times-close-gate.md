# Where times are truncated to seconds, each restart closes the gate

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `wait` reported a change until the re-hash had ended.
- **Cause:** The stored time never equalled the manifest's, so the receiver set it again, which changed the ctime.
- **Fix:** If an entry's times show that its file system stores only seconds, they are compared in seconds. Such a host
  still shares no hard links.
- **Cost:** None
- **Test:** `tests/process/test_self_repair.py::test_restart_changes_no_entry_where_times_are_truncated_to_seconds`. It
  fails with 0.3.0.
