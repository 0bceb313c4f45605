# A stop and `--end` silently omit bytes in the middle of a stream if a filter has a further input, as in `cat <(produce) FILE`

- **Status:** fixed
- **Found by:** the stop tester, a model
- **Symptom:** The producer's output is `abc`, of which FILE holds `c`. After a stop before `b`, and `--end`, `tail`
  printed `ac` and exited with 0. Neither the report nor the log named a loss. `produce | cat - FILE` and
  `while read ...; done < <(produce); next-command` do the same. Release 0.3.0 prints `a` in all three cases.
- **Cause:** `plan_stop` spares the filter, which takes the source's death for the end of that input and continues with
  its next input or command. That output is kept for `--end`. The fix of `stop-kills-filter-of-process-substitution`
  extended this to `cat <(produce) FILE`, because `find_input` counts only the open pipes. It also spares
  `cat FIFO1 FIFO2`, which then blocks for 30 s in opening the FIFO whose writer was terminated.
- **Fix:** One rule replaces the guess: a filter reads nothing after the end of its input. `FlushMonitor` holds a write
  end of each input pipe, so that the source's death changes nothing, and closes the pipes stage by stage once they are
  consumed. It compares `rchar` of `/proc/PID/io`, which includes reaped children and the loading of a program, at that
  moment and after the exit. If it grew, or cannot be read, the output since the first close is dropped; the stop's
  report, its exit code and the ending command say so. `rchar` omits `splice` and `mmap`, so a file argument after the
  input pipe fails the check too. Sources get SIGTERM parents first, so that no shell starts its next command. What a
  filter writes from memory, such as a shell's `printf c`, has the same system calls as the trailer of `gzip`, so no
  observer can tell them apart, and it is kept as a trailer.
- **Cost:** A filter that reads after its input's end for a good reason, such as `xargs` with a last batch or `sort`
  with temporary files, has that output dropped and reported. A stop takes about 0.1 s more for each stage, or 10 s if
  the filter is not seen to wait. The sender is a child subreaper during the stop. `final-input` has a new field.
- **Test:** `tests/process/test_pipeline_stop_inputs.py::test_end_appends_no_later_input_to_a_truncated_one` fails
  without the fix, and passed ten times. `test_stop_of_a_compressor_keeps_its_flush_and_is_no_failure` is its control.
  Stops of a busy source with 19 real filters ran as root and as another user.
