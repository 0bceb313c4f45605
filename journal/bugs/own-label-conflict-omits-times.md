# If a `cp -r` copy is sent under its label from the same state directory, the error does not say that only modification times differ

- **Status:** open
- **Found by:** the manual tester, a model
- **Symptom:** `send` exits with 2 and says "the source changed after the send of version ... began". The manual promises `version_conflict` and
  "only modification times differ", which only a sender with another state directory prints. Nothing is published. Release 0.3.0 does the same.
- **Cause:** `check_label_is_usable` compares the manifest's digest, which covers the times, before any content is read.
- **Fix:** Not tried yet. If the label's stored manifest equals the new one apart from times, add that to the error.
- **Cost:** None
- **Test:** `tests/process/test_label_conflict_message.py::test_error_says_that_only_modification_times_differ`; an empty state directory is the control
