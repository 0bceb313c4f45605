# `wait -- COMMAND` exits with 1 for any command if SIGCHLD is ignored

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The error was "waitpid: No child processes".
- **Cause:** `exec` preserves an ignored SIGCHLD, with which the kernel discards exit codes.
- **Fix:** The program resets the signal at its start, which also covers hooks and stream producers.
- **Cost:** None
- **Test:** `tests/process/test_wait_outcomes.py::test_exit_code_of_the_command_survives_an_ignored_sigchld`. It fails
  with 0.3.0.
