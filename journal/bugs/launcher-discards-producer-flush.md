# A stop discards and reports what a producer flushes at SIGTERM if its parent handles SIGTERM and has the same program name, as a Python launcher of a Python producer does

- **Status:** open
- **Found by:** the tester of the producer's stop, a model
- **Symptom:** The launcher only forwards the signal. The stop exits with 1, and `--end` omits the producer's flush. A resume repeats it.
- **Cause:** `add_trapping_shells` takes a child with a handler and its parent's name for a forked worker, so the parent is resumed without a wait for it.
  All later output counts as the parent's, and is discarded.
- **Fix:** Not tried yet. The plan is to wait for such a child if its command line differs from its parent's.
- **Cost:** None
- **Test:** `tests/process/test_stop_of_launcher.py::test_end_includes_the_flush_of_a_producer_under_a_launcher`, whose control has `timeout` as the launcher.
