# A sender that is killed during a stop leaves its producer's shell suspended for ever

- **Status:** fixed
- **Found by:** the stop tester as a lead, and reproduced by the producer fixer, both models
- **Symptom:** After SIGTERM and then SIGKILL for the sender of `sh -c 'produce | filter; next'`, the shell stayed in
  state T, with its descriptors and locks.
- **Cause:** The stop suspends wrappers. The kernel resumes a process group only when it becomes orphaned, and that of a
  session leader is orphaned from its start.
- **Fix:** `ResumeGuard` starts a shell that reads a pipe from the sender, and sends SIGTERM and SIGCONT to the group at
  its end. The kernel then resumes the session's other groups, which become orphaned.
- **Cost:** One more process during the stop of a pipeline.
- **Test:** `tests/process/test_pipeline_stop_inputs.py::test_killed_sender_leaves_no_suspended_wrapper` fails without
  the fix, and passed ten times.
