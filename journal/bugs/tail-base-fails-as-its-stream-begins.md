# A waiting `tail --base` calls its stream replaced just as it begins

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** Exit code 1 at offset 0 of a healthy stream.
- **Cause:** The reader combined an old transfer record with a newer history.
- **Fix:** It loads the history first.
- **Cost:** None
- **Test:** `tests/process/test_tail_failures.py::test_awaited_stream_begins_between_two_reads_of_the_state`
