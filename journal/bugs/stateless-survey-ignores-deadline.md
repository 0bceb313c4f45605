# While members are silent, `stream --take-over`, `--dry-run` and a `rollback` without state ignore `--deadline`

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** With `--deadline 3s`, each still ran after 28 s: the `rollback` with no member answering, `--dry-run` with
  2 of 9, and the take-over with 0, 2 or 7 of 9.
- **Cause:** These steps wait for `--eject-after` before the run begins, as `import_version` does, and only the run checks the deadline.
- **Fix:** Not tried yet. The plan is to limit each of these waits to the deadline, and to fail there.
- **Cost:** None
- **Test:** `tests/process/test_stop_of_replacement_sender.py::test_command_ends_at_its_deadline_while_no_member_answers`.
  It passes with `revoke`.
