# `revoke` and `retire` wait 60 s for a member that the previous push could not reach, although `--help` says 5 s

- **Status:** fixed
- **Found by:** the manual tester, a model
- **Symptom:** With one host down since the last push, `send` and `rollback` end after 5 s with exit code 3. `revoke` and `retire` wait for the
  whole default `--eject-after`, and fail under a shorter `--deadline`. `revoke` does the same in release 0.3.0.
- **Cause:** `WithdrawalSession` ejects by `eject_after` alone. Only `EjectionPolicy` reads `absent_member_names`, and only `SendRun` loads them.
- **Fix:** `WithdrawalSession` applies the rule of a push: once all others have confirmed, it ejects the members of
  `absent-members` that have been silent for 5 s, unless that would exceed `--max-ejected`.
- **Cost:** None
- **Test:** `tests/process/test_withdrawal_of_absent_member.py::test_member_that_missed_the_previous_push_is_ejected_early`; `rollback` is the control
