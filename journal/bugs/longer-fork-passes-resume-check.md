# A sender whose state is on another, longer branch resumes, and stops the running sender

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** Members had confirmed `abcd`, and a copy of the state with `abXXXXXX` announced itself, spooled more input, and then cancelled its
  state.
- **Cause:** The resume check compared only the ends of the spools, and so did the check by which `--take-over` skips its import.
- **Fix:** Members report the run ID of their last frame, and both checks compare it. A take-over sets a forked spool aside as `unsent-N`.
- **Cost:** Two appended wire fields.
- **Test:** `tests/process/test_stream_forks.py::test_longer_state_of_another_branch_can_only_take_the_stream_over`. It fails without the fix, and
  passed ten times.
