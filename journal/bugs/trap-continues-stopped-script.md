# A stop silently corrupts a stream if its producer is a script whose SIGTERM trap does not exit, as with `trap cleanup EXIT INT TERM`

- **Status:** open
- **Found by:** the first tester of the fixes, a model
- **Symptom:** The producer `trap cleanup EXIT INT TERM; first; second` prints `ab` and then `c`. After a stop before `b`, and a resume
  at `TREECAST_INPUT_OFFSET`, readers get `acc` and exit with 0. With `first | cat; second`, a stop and `--end` give `ac`. The stop
  exits with `--stop-exit-code`, and no report or log names a loss. Release 0.3.0 gives `abc` and `a`.
- **Cause:** `ProducerProcess::terminate_sources` sends SIGTERM to the shell and to its child. The child dies, and the shell runs its trap and
  then its next command, whose output is spooled as the producer's flush. `poll_filters` releases a wrapper in the same way, and
  `FlushMonitor` checks only the filters.
- **Fix:** Not tried yet. The plan: if a source died of SIGTERM while an ancestor handles the signal, keep the later output aside, and
  drop and report it if that ancestor reads anything or starts a program that writes to the stream.
- **Cost:** None
- **Test:** `tests/process/test_stop_invents_output.py::test_resume_continues_a_script_whose_first_command_was_stopped` and
  `test_end_appends_no_later_command_to_a_stopped_pipeline`. Both pass without the trap.
