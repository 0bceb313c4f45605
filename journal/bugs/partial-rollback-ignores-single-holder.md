# `rollback --only` fails as `data_expired` if only one other member keeps the version

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** After a canary on one member, `rollback --version` of that label with `--only` of another member ejects it as `data_expired`
  after 11 s, and exits with 1. The holder is running, and the manual says that up to three other members serve the version.
- **Cause:** `RollbackSendInput` takes its suppliers from `KeptLogSurvey::find_common_log`, which ignores a single holder among more than
  two replies, even if the state directory has the signed log. The survey also asks only 15 members, which can miss a larger canary.
- **Fix:** If the survey gives a `rollback --only` no supplier, the sender looks for holders with `LabelSearch`, which
  accepts a single one and asks a canary's members.
- **Cost:** Such a rollback starts up to 2 s later if members are silent.
- **Test:** `tests/process/test_partial_rollback_to_canary.py::test_selected_member_fetches_the_version_from_its_only_holder`. It passes
  with two holders, and fails with release 0.3.0 too.
