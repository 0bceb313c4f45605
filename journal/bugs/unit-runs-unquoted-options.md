# If a stream's name contains `+`, its unit fails for unquoted `STREAM_OPTIONS` of several words

- **Status:** open
- **Found by:** the gate tester, a model
- **Symptom:** With `STREAM_OPTIONS=--events PATH`, the unit ran `PATH` as a command and failed. The same file works for
  any other name.
- **Cause:** For such a name, `treecast-stream@.service` sources the file with `sh`, whose syntax differs from that of
  `EnvironmentFile=`.
- **Fix:** Not tried yet. Also name the file with the escaped instance name in `EnvironmentFile=`, or parse the
  assignment.
- **Cost:** None
- **Test:** `tests/process/test_stream_unit_options.py::test_unit_accepts_unquoted_options`, an expected failure. It
  passes for a name without `+`.
