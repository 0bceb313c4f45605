# After an excluded file comes or goes, the push cannot be resumed or promoted

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** The next run exited with 2, "the source changed".
- **Cause:** The manifest has the directory's time, which that file changed.
- **Fix:** Each transfer stores its manifest. A later run for the label takes the directory times from it, or from the log's
  summary, if nothing else differs. A sender without that state [asks the members](new-state-needs-equal-directory-times.md).
- **Cost:** One more copy of each transfer's manifest in the state directory.
- **Test:** `tests/process/test_label_reuse.py::test_label_continues_after_a_temporary_file_has_changed_a_directory_time`, which
  fails on 0.3.0. The tester's reproduction passed three times, and its control once.
