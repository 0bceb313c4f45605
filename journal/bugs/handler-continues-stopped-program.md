# A stop silently leaves a gap in a stream if its producer is no shell, handles SIGTERM, and runs another command after its child was terminated

- **Status:** fixed
- **Found by:** the first tester of the fixes, a model
- **Symptom:** A Python producer's handler requests an exit after the current batch of two commands, which print `ab` and `c`. After a stop before `b`,
  the spool holds `ac`, and no report or log names a loss. Release 0.3.0 spools a prefix.
- **Cause:** The stop terminates the child, and the program does not check its exit code. `add_trapping_shells` covers only shells, so the next command's output counts as a flush.
- **Fix:** `add_trapping_shells` covers every process that survives SIGTERM. If the stop terminates one of its
  descendants other than `sleep`, its later output is discarded and reported.
- **Cost:** What such a program flushes itself is discarded too, even if its children were only helpers.
- **Test:**
  `tests/process/test_stop_of_other_programs.py::test_stop_spools_no_later_command_of_a_program_whose_child_it_terminated`
  fails without the fix, and passed ten times.
