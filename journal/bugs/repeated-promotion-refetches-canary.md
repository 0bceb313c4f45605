# A promotion from a new state directory sends the canary again if it was interrupted, or a member was ejected with `eject`, before any member ran

- **Status:** open
- **Found by:** the fixer of the desired state, a model
- **Symptom:** The holders receive the whole version again. With other directory times, `send` should fail once with `version_conflict`, as
  in [the fixed case](promotion-before-members-refetches-canary.md).
- **Cause:** The repeated command resumes the stored transfer of its label, and does not search for the members' log. After `eject`, the
  sender keeps its transfer, because the ejection is stored with it.
- **Fix:** Not tried yet. The plan is to search again while the stored transfer has no frames, and to copy the operator's ejections to the
  adopted transfer.
- **Cost:** None
- **Test:**
  `tests/process/test_new_state_directory.py::test_promotion_that_was_interrupted_before_the_members_started_sends_nothing_to_the_holder`,
  an expected failure.
