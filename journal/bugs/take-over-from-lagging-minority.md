# A resume with an edited roster lets the next take-over continue from a lagging minority

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The next take-over named 1000 of 2000 confirmed bytes, although all members answered.
- **Cause:** A take-over without `--input-offset` did not store the record, so the resume announced the edited roster at
  once.
- **Fix:** The take-over stores the record before its fence. A resume reads the record from a majority before it
  announces, if a member names another roster. The simulated take-over no longer hands its record to the next run; seed
  2017503 passes without that.
- **Cost:** A resume needs a majority, or half of the roster after `--eject-after`, and spools no input until then. New
  query and reply fields.
- **Test:**
  `tests/process/test_stale_stream_sender.py::test_resume_with_an_edited_roster_after_a_take_over_needs_the_previous_majority`:
  fails on 0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls
  once.
