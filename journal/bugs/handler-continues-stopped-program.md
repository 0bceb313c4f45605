# A stop silently leaves a gap in a stream if its producer is no shell, handles SIGTERM, and runs another command after its child was terminated

- **Status:** fixed
- **Found by:** the first tester of the fixes, a model
- **Symptom:** A Python producer's handler requests an exit after the current batch of two commands, which print `ab` and `c`. After a stop before `b`,
  the spool holds `ac`, and no report or log names a loss. Release 0.3.0 spools a prefix.
- **Cause:** The stop terminates the child, and the program does not check its exit code. `add_trapping_shells` covers only shells, so the next command's output counts as a flush.
- **Fix:** `add_trapping_shells` also covers any other process that survives SIGTERM, if the stop terminates a filter's
  source or a descendant that shares its stdout. Forked workers with their parent's handler are exempt, because they may
  wait for it.
- **Cost:** What such a program flushes itself after the stop is discarded too, and reported.
- **Test:**
  `tests/process/test_stop_of_other_programs.py::test_stop_spools_no_later_command_of_a_program_whose_child_it_terminated`
  fails without the fix, and passed ten times.
