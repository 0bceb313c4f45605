# A refused take-over has already deleted the sender's unsent input

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** Exit code 2, and the only copy of 1000 spooled bytes was gone.
- **Cause:** The import replaced the spool without comparing their ends.
- **Fix:** A spool that reaches beyond a take-over is moved to `unsent-N` in the state directory, where `tail` can read
  it. The log gives the command.
- **Cost:** Up to `--buffer` of disk space until the operator deletes it.
- **Test:** `tests/process/test_stale_stream_sender.py::test_take_over_keeps_the_input_that_the_members_never_got`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
