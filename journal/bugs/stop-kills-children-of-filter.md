# A stop cuts bytes out of the middle of a stream if a filter runs a command for each record

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** `produce | while read record; do convert $record < /dev/null; done` was stopped and ended. `tail` printed
  `<<2><3>` in place of `<1><2><3>`, and exited with 0. The report named no loss.
- **Cause:** `ProducerProcess::terminate_sources` signals a spared filter's child unless its stdin is a pipe. The filter
  continues with the next record, and that output is kept for `--end`. By reading, the commands of `xargs` are signalled
  too.
- **Fix:** `plan_stop` spares the descendants of a filter, except those that produce its input, as in `filter <
  <(produce)`.
- **Cost:** A filter's command that never exits delays the stop by 30 s, which the report's error says.
- **Test:** `tests/process/test_pipeline_stop_filters.py::test_end_includes_the_output_of_the_children_of_a_filter`
  fails without the fix, and passed ten times.
