# The `tail` command that a take-over logs for unsent input prints it, but never exits

- **Status:** fixed
- **Found by:** the tester of the stream fixes, a model
- **Symptom:** The command outputs every byte of `unsent-N`, and then waits without a message. A pipeline that reads it never sees the end of file.
- **Cause:** `StreamImporter::keep_unsent_input` moves a spool that has no trailer to a directory without a transfer record, so `SpoolReader::read` takes it for a running stream.
- **Fix:** After the last byte of a sender's spool, `tail` exits with 1, as for any stream that was replaced before its end.
- **Cost:** None
- **Test:** `tests/process/test_stream_recovery.py::test_logged_command_exits_after_the_unsent_input`. It passes if the input had ended before the sender failed.
