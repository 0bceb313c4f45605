# If a stream's name contains `+`, its unit fails for unquoted `STREAM_OPTIONS` of several words

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** With `STREAM_OPTIONS=--events PATH`, the unit ran `PATH` as a command and failed. The same file works for
  any other name.
- **Cause:** For such a name, `treecast-stream@.service` sources the file with `sh`, whose syntax differs from that of
  `EnvironmentFile=`.
- **Fix:** The unit reads the assignments line by line and removes their quotes, instead of sourcing the file.
- **Cost:** None
- **Test:** `tests/process/test_stream_unit_options.py::test_unit_accepts_unquoted_options`, which was an expected
  failure before the fix.
