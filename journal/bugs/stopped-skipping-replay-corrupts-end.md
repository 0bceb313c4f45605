# If `produce | gzip | tail -c +N` is stopped again during its replay, `--end` appends corrupt bytes to the stream

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** Of 132 such streams with random stops and kills, three failed to decompress, although `tail` exited with
  0. In the test, `tail` prints `aRAILER` in place of `abcTRAILER`.
- **Cause:** The last stage hides the replayed bytes, so the sender cannot see that the early flush differs from the
  spool. `save_final_input` then replaces the first stop's intact output with the part of that flush beyond the offset.
- **Fix:** A flush is saved only with evidence that it continues the spool: the run started at offset 0, or had written
  a byte before the stop, or its flush agrees with the saved one. Otherwise it is dropped, and the stop's error says so.
  A flush also never replaces a longer one for the same offset.
- **Cost:** A resumed pipeline that is stopped before its first output, and then flushes, exits with 1. `--end` omits
  that flush even if it was correct; a resume repeats it.
- **Test:** `tests/process/test_repeated_pipeline_stop.py::test_end_has_the_output_of_the_first_stop` fails without the
  fix, and passed ten times. That file also covers a missing and a shorter earlier flush.
