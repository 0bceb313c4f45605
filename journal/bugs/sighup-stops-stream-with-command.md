# SIGHUP stops `stream -- COMMAND` if its unused stdin is a closed pipe

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The sender exited with 1 instead of reloading.
- **Cause:** It watched stdin for a hang-up although it did not read it.
- **Fix:** With a COMMAND or `--end`, it watches only the terminal.
- **Cost:** None
- **Test:** `tests/process/test_stream_ends.py::test_sighup_reloads_a_sender_whose_unused_stdin_is_closed`
