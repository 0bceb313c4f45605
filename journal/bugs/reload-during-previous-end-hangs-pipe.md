# After a SIGHUP while `--end-previous` ends the previous stream, a piped stream never ends

- **Status:** fixed
- **Found by:** the tester of the stream ends, a model
- **Symptom:** The operator removed a dead member that delayed the previous end. The sender then ignored the end of its stdin.
- **Cause:** Both runs share the `ReloadEvent` and its signal count, but the second `RosterReloader` starts with `decided_signal_count_` at 0.
  No reload is pending, so the hang-up stays `kUndecided`.
- **Fix:** The shared event keeps the decided count and the end of the suspicion, and the second run repeats a reload
  that the first did not finish.
- **Cost:** None
- **Test:** `tests/process/test_stream_stops.py::test_pipe_ends_the_stream_after_a_reload_during_the_previous_end`
