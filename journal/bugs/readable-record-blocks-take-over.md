# A member that has started with an unreadable transfer record counts for no `--take-over` once that record is readable again

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11018467
- **Symptom:** Every attempt named the member as "unable to open the stream", until it was restarted.
- **Cause:** A take-over's query made the member open the spool only while the transfer record was still missing or damaged.
- **Fix:** It also opens the spool with a record that has become readable, if it trusts the record's key.
- **Cost:** None
- **Test:** `tests/process/test_take_over_after_unreadable_record.py::test_take_over_finds_a_stream_whose_record_is_readable_again`, which fails
  without the fix.
