# After a `version_conflict` over directory times, `send` still refuses the source once its times are corrected

- **Status:** open
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** A standby sender gets "only modification times differ" again, although the source now equals the delivered version. Release 0.3.0 delivers it.
- **Cause:** `restore_directory_times` takes the times from the current transfer, which is the refused one.
- **Fix:** Not tried yet. Keep the scanned times if they match the label's binding, and ignore transfers that contradict it.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_label_accepts_a_source_whose_directory_time_was_corrected`. Fails in ten of ten runs, and passes without the trigger.
