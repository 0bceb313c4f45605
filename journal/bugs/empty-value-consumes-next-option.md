# `--exclude=` consumes the next option, so a dry run or canary goes to the whole fleet

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** `--exclude= --dry-run` published the version everywhere.
- **Cause:** CLI11 reads `--name=` as `--name`.
- **Fix:** Before `--`, each `--name=` is split into the option and an empty value, for every command.
- **Cost:** None
- **Test:** `tests/process/test_ambiguous_options.py::test_empty_value_does_not_consume_the_next_option`, which fails on 0.3.0.
  The tester's reproduction passed three times, and its control once.
