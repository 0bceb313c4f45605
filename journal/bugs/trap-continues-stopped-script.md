# A stop silently corrupts a stream if its producer is a script whose SIGTERM trap does not exit, as with `trap cleanup EXIT INT TERM`

- **Status:** fixed
- **Found by:** the first tester of the fixes, a model
- **Symptom:** The producer `trap cleanup EXIT INT TERM; first; second` prints `ab` and then `c`. After a stop before `b`, and a resume
  at `TREECAST_INPUT_OFFSET`, readers get `acc` and exit with 0. With `first | cat; second`, a stop and `--end` give `ac`. The stop
  exits with `--stop-exit-code`, and no report or log names a loss. Release 0.3.0 gives `abc` and `a`.
- **Cause:** `ProducerProcess::terminate_sources` sends SIGTERM to the shell and to its child. The child dies, and the shell runs its trap and
  then its next command, whose output is spooled as the producer's flush. `poll_filters` releases a wrapper in the same way, and
  `FlushMonitor` checks only the filters.
- **Fix:** A shell that traps or ignores SIGTERM is suspended until its commands have exited, so their flush is kept. If
  the stop has cut short a command other than `sleep`, all that the shell writes after it is resumed is discarded and
  reported. If it writes to a filter, it is resumed only after that filter's input has ended, so its output fails the
  check of `FlushMonitor`.
- **Cost:** What a trap writes after a stopped command is discarded too, because it looks like the next command's
  output. A trap runs only after the shell's commands have exited.
- **Test:** `tests/process/test_stop_invents_output.py::test_resume_continues_a_script_whose_first_command_was_stopped`
  and `test_end_appends_no_later_command_to_a_stopped_pipeline` fail without the fix. They and
  `tests/process/test_stop_of_trapping_shell.py`, which has nested shells and the controls, passed ten times.
