# If no member runs when a sender with a new state directory starts, a promotion sends the canary again, and changed directory times fail its first attempt

- **Status:** fixed
- **Found by:** the canary fixer, a model
- **Symptom:** The holders receive the whole version again. With other directory times, `send` fails with `version_conflict`, and succeeds
  when it is repeated.
- **Cause:** The sender fixes its transfer ID and manifest after at most 2 s without an answer, so that `status` and `cancel` work while no
  member runs.
- **Fix:** An unanswered label search continues under the running session, which produces nothing meanwhile. If it finds a log, the command
  opens its input again and continues that log, without a report in between. It keeps its start time and the rest of its `--deadline`. An
  earlier attempt waited up to 60 s before the session began, and was undone because `status` showed no send. [Three cases remain](repeated-promotion-refetches-canary.md).
- **Cost:** In that case the source is scanned twice, and the control socket is closed during the second scan.
- **Test:**
  `tests/process/test_new_state_directory.py::test_promotion_that_starts_before_the_members_sends_nothing_to_the_holder_of_the_canary`,
  whose four cases fail without the fix, and `test_deadline_of_a_promotion_includes_the_wait_for_the_members`.
