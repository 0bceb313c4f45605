# An I/O error on the path of `--config`, `--report` or `--events` has exit code 2, so the units do not retry

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** On a file system that returns EIO, `send` exits with 2. For `--config`, it says "File does not exist".
- **Cause:** `CLI::ExistingFile` in `add_config_option`, `resolve_report_file` and the opening of `--events` report each error as a usage error.
- **Fix:** `throw_option_path_error` makes a usage error only of a wrong path, a missing permission or a read-only file
  system. `--report`, `--events`, `require_regular_file` and `ScratchDirectory` use it, and `--config` has no check
  before it is read.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_io_error_on_the_path_of_an_option_has_exit_code_1`, ten times.
