# After an interrupted `retire`, every `send` without `--version` fails

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The error was "Is a directory".
- **Cause:** The retirement's record, which has no label, counted as a resumable push.
- **Fix:** A retirement is never continued.
- **Cost:** None
- **Test:** `tests/process/test_majority_read.py::test_interrupted_retire_reports_its_effect_and_the_next_send_succeeds`. The test fails on 0.3.0 and
  passes now. The reproduction was rerun once, and passed.
