# Offsets above 10^15 are refused

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** `--from-offset` and `--input-offset` exited with 2.
- **Cause:** They were parsed as sizes, through a double.
- **Fix:** A plain integer is parsed exactly.
- **Cost:** None
- **Test:** `tests/process/test_stream_ends.py::test_offset_above_the_largest_size_is_exact`
