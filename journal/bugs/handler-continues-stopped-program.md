# A stop silently leaves a gap in a stream if its producer is no shell, handles SIGTERM, and runs another command after its child was terminated

- **Status:** open
- **Found by:** the first tester of the fixes, a model
- **Symptom:** A Python producer's handler requests an exit after the current batch of two commands, which print `ab` and `c`. After a stop before `b`,
  the spool holds `ac`, and no report or log names a loss. Release 0.3.0 spools a prefix.
- **Cause:** The stop terminates the child, and the program does not check its exit code. `add_trapping_shells` covers only shells, so the next command's output counts as a flush.
- **Fix:** Not tried yet. The plan: treat every ancestor of a terminated writer that survives SIGTERM like a shell with a trap.
- **Cost:** None
- **Test:** `tests/process/test_stop_of_other_programs.py::test_stop_spools_no_later_command_of_a_program_whose_child_it_terminated`. It passes without the handler.
