# If no member runs when a sender with a new state directory starts, a promotion sends the canary again, and changed directory times fail its first attempt

- **Status:** open
- **Found by:** the canary fixer, a model
- **Symptom:** The holders receive the whole version again. With other directory times, `send` fails with `version_conflict`, and succeeds
  when it is repeated.
- **Cause:** The sender fixes its transfer ID and manifest after at most 2 s without an answer, so that `status` and `cancel` work while no
  member runs.
- **Fix:** Tried and undone: with a wait of up to 60 s for the first answer, `status` showed no running send for that time, because the control
  socket opens with the transfer. What remains is to keep the label search running, and to replace the transfer under a running session if a late
  answer names a log.
- **Cost:** None
- **Test:**
  `tests/process/test_new_state_directory.py::test_promotion_that_starts_before_the_members_sends_nothing_to_the_holder_of_the_canary`.
