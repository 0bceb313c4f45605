# After a take-over with a smaller roster, a second one can abandon bytes that the first sender confirmed

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** Three of five members confirmed 12 MB, and two were ejected at 3 MB. A take-over removed two of the holders, and resumed at 12 MB.
  After its sender and the last holder failed, a second `--take-over` continued at 3 MB.
- **Cause:** `StreamImporter::open_spool` sets the release point to the begin of the import, which is the members' median.
  `SpoolSource::complete_announcement` announces that lower offset, so `TakeOverSession::lacks_released_bytes` no longer requires a holder.
- **Fix:** A sender announces at least the offset of the latest take-over.
- **Cost:** While a member is silent, another take-over needs one that holds all that the previous one imported.
- **Test:** `tests/process/test_minority_stream_holders.py::test_second_take_over_keeps_bytes_that_were_confirmed_before_a_roster_change` was an
  expected failure, and now passes.
