# A resume waits for all of `--eject-after` if half of the roster is ejected, and advises `--force-roster`

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** One of two members was ejected and down. The stream stood still for the whole timeout at each restart.
- **Cause:** Half of the roster sufficed only after the timeout.
- **Fix:** It suffices after one round of queries if every silent member is ejected. Otherwise the log line says when the stream will resume.
- **Cost:** None
- **Test:** `tests/process/test_stream_forks.py::test_resume_does_not_wait_for_the_ejected_half_of_the_roster`. It fails without the fix, and passed
  ten times.
