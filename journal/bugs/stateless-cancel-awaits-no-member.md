# On a replacement sender, `cancel` exits with 0 during an outage, and members then publish the version

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** A sender is lost after its label was committed. Another host repeats the `send` with the same `--version`, and `cancel` comes
  while it reaches no member. The command exits with 0, and a member that lacked the version then fetches and publishes it.
- **Cause:** `SenderSession::cancel` waits for the members only if this run has committed the label or this state directory has used it.
  A sender that has not read a majority cannot know whether another one has committed a label that `--version` names.
- **Fix:** `cancel` waits for a majority unless the run has generated its label and not committed it. A cancellation now
  stops the earlier unfinished runs of its label, whatever their transfer ID.
- **Cost:** With `--version` and without a majority, `cancel` exits with 1 after 8 s, even before the commit.
- **Test:** `tests/process/test_cancel_after_lost_sender.py::test_absent_member_does_not_publish_after_a_cancel_on_a_replacement_sender`.
  It passes with the first sender's state directory, where `cancel` exits with 1, and if the members run during `cancel`.
