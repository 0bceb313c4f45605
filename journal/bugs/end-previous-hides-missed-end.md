# `--end-previous` exits with 0 although a member missed the previous stream's end

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** That member's reader failed, and nothing at the sender named it.
- **Cause:** The first run's report was discarded.
- **Fix:** Its ejected members are logged, listed in `missed_previous_end`, and give exit code 3. A later command that resumes the new
  stream does not repeat them; `reports` keeps both reports.
- **Cost:** One more field in reports.
- **Test:** `tests/process/test_stream_ends.py::test_result_names_the_member_that_missed_the_previous_end`
