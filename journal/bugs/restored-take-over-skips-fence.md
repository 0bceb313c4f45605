# `--take-over` with a restored state directory forks the stream if a member that is ahead is down, and the next one drops confirmed bytes

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The members that answer hold no more than the backup, and one that is down holds more. The take-over records no take-over
  offset. When that member returns, its `tail` outputs the old sender's bytes without the error for abandoned bytes. If its branch is
  the longer one, the sender fails and recommends `--take-over`, which imports that branch instead of the bytes that the majority confirmed.
- **Cause:** `TakeOverSession::poll` skips the fence and the import if `can_resume` holds for the members that answer. The fence awaits
  every member, but this shortcut does not, and the run then has the same branch generation as the old sender.
- **Fix:** The fence is skipped only if every member answers with its caught-up copy, in the second step of a take-over, or if the state has confirmed
  bytes that the answering members lack. A plain resume from a backup can still fork the log, so an import that finds two branches takes the one with
  more members, or with the later release point.
- **Cost:** With a member down, `--take-over` on an intact state waits `--eject-after`, and sets its unsent input aside.
- **Test:** `tests/process/test_restored_take_over.py::test_bytes_confirmed_after_a_take_over_with_restored_state_survive_the_next_one` and
  `tests/process/test_restored_take_over.py::test_take_over_prefers_the_branch_of_the_majority_to_a_longer_one` fail without the fix.
