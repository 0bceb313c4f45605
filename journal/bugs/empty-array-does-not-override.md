# `only = []` in a later `--config` is ignored, so a fleet-wide push stays a canary

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The push went to one member and exited with 0.
- **Cause:** An option without values counted as unset.
- **Fix:** The options that a file or section has assigned are tracked in a set.
- **Cost:** None
- **Test:** `tests/process/test_ambiguous_options.py::test_empty_array_overrides_an_earlier_value`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
