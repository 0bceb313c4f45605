# `--take-over` with a restored state directory neither fences nor imports, and names too low an offset

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** It named the backup's offset.
- **Cause:** The import was skipped by generation alone.
- **Fix:** It is skipped only if the state has the members' branch, and reaches the end of every member that answers on
  it.
- **Cost:** With a silent member, finding the stream takes 3.6 s.
- **Test:** `tests/process/test_stale_stream_sender.py::test_take_over_with_restored_state_imports_the_later_bytes`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
