# With a damaged stream history, `tail` continues after abandoned bytes, or waits for a stream that it holds

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** Exit code 0 with bytes of another branch, or no exit.
- **Cause:** A damaged history was read as an empty one, and overwritten.
- **Fix:** Each stored spool gets an entry that is marked as lost. For such a replaced stream, `tail` refuses a nonzero
  offset, and fails for a `--base` that no entry has.
- **Cost:** Such a stream can be read only with `--transfer`, from its start.
- **Test:**
  `tests/process/test_stream_branches.py::test_damaged_history_hides_neither_a_take_over_nor_a_replaced_stream`: fails
  on 0.3.0, and passed ten times. The reproductions and their controls passed once.
