# After a `rollback --only` has failed by ejecting all of its members, every repetition fails with "every member was ejected", although they run again

- **Status:** fixed
- **Found by:** the tester of the state fixes, a model
- **Symptom:** `rollback --version v1 --only name=HOST --max-ejected 1` ejects HOST, which is down, and exits with 1. The default limit
  prevents that ejection. Once HOST is back, the same command
  and `send --version v1 --only name=HOST` exit with 1 at once, each time. Without `--only`, the next command lists the healthy HOST as
  `never_seen` and exits with 3, which ends the failures. Release 0.3.0 exits with 0 in all of these cases.
- **Cause:** `TransferRecord::has_unfinished_run` stays set after a run that has failed with every member ejected, so `NoticeJournal`
  readmits nobody. `SenderSession` then fails on the empty membership before a member can report.
- **Fix:** A push or rollback that fails with every member ejected readmits them in its journal.
- **Cost:** Such a failure also ends the ejections that an operator made with `eject`.
- **Test:** `tests/process/test_command_after_failed_rollback.py`. It passes if the member runs during the first rollback.
