# A stop and `--end` silently omit bytes in the middle of a stream if a filter has a further input, as in `cat <(produce) FILE`

- **Status:** open
- **Found by:** the stop tester, a model
- **Symptom:** The producer's output is `abc`, of which FILE holds `c`. After a stop before `b`, and `--end`, `tail`
  printed `ac` and exited with 0. Neither the report nor the log named a loss. `produce | cat - FILE` and
  `while read ...; done < <(produce); next-command` do the same. Release 0.3.0 prints `a` in all three cases.
- **Cause:** `plan_stop` spares the filter, which takes the source's death for the end of that input and continues with
  its next input or command. That output is kept for `--end`. The fix of `stop-kills-filter-of-process-substitution`
  extended this to `cat <(produce) FILE`, because `find_input` counts only the open pipes. It also spares
  `cat FIFO1 FIFO2`, which then blocks for 30 s in opening the FIFO whose writer was terminated.
- **Fix:** Not tried yet. A later input is not open at the stop, so the sender cannot tell its bytes from a flush. It
  could report the size of the flush that it keeps, and let `--end` omit it.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_inputs.py::test_end_appends_no_later_input_to_a_truncated_one`, an
  expected failure. It passes if a second command reads the file after the pipeline.
