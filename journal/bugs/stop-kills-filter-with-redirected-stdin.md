# A stop loses the unread input of a shell loop that has redirected its stdin, as dash does for `command < FILE`

- **Status:** fixed
- **Found by:** the stop tester, a model
- **Symptom:** `produce | while read record; do convert $record < /dev/null; done` ran under dash, which is Debian's
  `sh`. After a stop and `--end`, `tail` printed `<` in place of `<1><2><3>`, and exited with 0. The log warned of an
  unrecognized filter, but the report named no loss. In bash, an inner `while ...; done < FILE` does the same.
- **Cause:** During the redirection the shell keeps its input pipe as descriptor 10. `find_input` accepts only
  descriptor 0 or a pipe that is read by name, so the loop counts as a source and gets SIGTERM.
- **Fix:** `find_input` takes a shell's first readable pipe among the descriptors 10 to 19 for its input, even if its
  stdin is now a here-document. If it misses a shell, the stop reports the loss.
- **Cost:** None
- **Test:** `tests/process/test_pipeline_stop_inputs.py::test_end_includes_the_output_of_a_loop_that_redirects_stdin`
  fails with dash without the fix, and passed ten times.
