# If `produce | gzip | tail -c +N` is stopped again during its replay, `--end` appends corrupt bytes to the stream

- **Status:** open
- **Found by:** the library tester, a model
- **Symptom:** Of 132 such streams with random stops and kills, three failed to decompress, although `tail` exited with
  0. In the test, `tail` prints `aRAILER` in place of `abcTRAILER`.
- **Cause:** The last stage hides the replayed bytes, so the sender cannot see that the early flush differs from the
  spool. `save_final_input` then replaces the first stop's intact output with the part of that flush beyond the offset.
- **Fix:** Not tried yet. Keep an earlier final input if this run has spooled no new byte. Without an earlier one, such
  a run's flush cannot be checked either, so `--end` should not append it silently.
- **Cost:** None
- **Test:** `tests/process/test_repeated_pipeline_stop.py::test_end_has_the_output_of_the_first_stop`, an expected
  failure. It passes without the second stop.
