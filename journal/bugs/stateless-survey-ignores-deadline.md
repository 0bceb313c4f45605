# While members are silent, `stream --take-over`, `--dry-run` and a `rollback` without state ignore `--deadline`

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** With `--deadline 3s`, each still ran after 28 s: the `rollback` with no member answering, `--dry-run` with
  2 of 9, and the take-over with 0, 2 or 7 of 9.
- **Cause:** These steps wait for `--eject-after` before the run begins, as `import_version` does, and only the run checks the deadline.
- **Fix:** These steps, and the take-over's fence and import, wait in `MemberExchange::wait_until`, which fails at the
  deadline. Its time counts toward the deadline of the run that follows.
- **Cost:** A take-over that reaches `--deadline` must be repeated, like an interrupted one.
- **Test:**
  `tests/process/test_stop_of_replacement_sender.py::test_command_ends_at_its_deadline_while_no_member_answers` and
  `test_dry_run_ends_at_its_deadline_while_most_members_are_silent` fail without the fix, and passed ten times.
