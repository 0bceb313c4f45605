# A promotion from another state directory that starts before the members sends the canary again if it is interrupted or used with `eject` in that time, or if that directory has delivered to the fleet before

- **Status:** open
- **Found by:** the fixer of the desired state, a model
- **Symptom:** The holders receive the whole version again. With other directory times, `send` fails once with `version_conflict`, as in
  [the fixed case](promotion-before-members-refetches-canary.md).
- **Cause:** The repeated command resumes the stored transfer of its label, and does not search for the members' log. After `eject`, the
  sender keeps its transfer, because the ejection is stored with it. A sender whose state has a delivered version begins to read its source
  without an answer.
- **Fix:** For the last case, waiting for the first answer was tried and undone: such a sender is documented to begin while no member runs.
  The plan for the others is to search again while the stored transfer has no frames, and to copy the operator's ejections to the adopted
  transfer.
- **Cost:** None
- **Test:**
  `tests/process/test_new_state_directory.py::test_promotion_that_was_interrupted_before_the_members_started_sends_nothing_to_the_holder`,
  an expected failure. `tests/process/test_input_retries.py::test_label_accepts_a_source_whose_directory_time_was_corrected` uses that case
  to get its conflict.
