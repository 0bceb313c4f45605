# If a `cp -r` copy is sent under its label from the same state directory, the error does not say that only modification times differ

- **Status:** fixed
- **Found by:** the manual tester, a model
- **Symptom:** `send` exits with 2 and says "the source changed after the send of version ... began". The manual promises `version_conflict` and
  "only modification times differ", which only a sender with another state directory prints. Nothing is published. Release 0.3.0 does the same.
- **Cause:** `check_label_is_usable` compares the manifest's digest, which covers the times, before any content is read.
- **Fix:** If the state keeps the label's manifest, and that equals the new one apart from times, the error says so. It
  still comes before any content is read, and says that too.
- **Cost:** None
- **Test:** `tests/process/test_label_conflict_message.py::test_error_says_that_only_modification_times_differ`; an empty state directory is the control
