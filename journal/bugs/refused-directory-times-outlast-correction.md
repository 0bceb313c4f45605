# After a `version_conflict` over directory times, `send` still refuses the source once its times are corrected

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** A standby sender gets "only modification times differ" again, although the source now equals the delivered version. Release 0.3.0 delivers it.
- **Cause:** `restore_directory_times` takes the times from the current transfer, which is the refused one.
- **Fix:** The times come only from a transfer that agrees with the label's binding, or that can be resumed.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_label_accepts_a_source_whose_directory_time_was_corrected`. Failed in ten of ten runs before the fix, and passes with it.
