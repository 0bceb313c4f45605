# A member that is down while an interrupted push is resumed with `--only` publishes that version when it returns

- **Status:** fixed
- **Found by:** the fixer of the desired state, a model
- **Symptom:** A member has begun to receive v2 and stops. The push is interrupted, and delivered with `--only` of another host. The member
  returns, fetches the rest from those that had published v2, and makes it current.
- **Cause:** Only the sender's notice stopped a member, and the sender had exited.
- **Fix:** A member without a sender does not publish an interrupted run if its record, which it reads from a majority first, has a later
  run of that transfer with `--only`. The holders of a stopped run no longer claim a path to its sender. If the resumed push has no verdict
  either, it has decided nothing for an absent member, which may complete the version as after any interrupted push.
- **Cost:** Such a member still fetches the rest of the version, and keeps it unpublished until the next push.
- **Test:** `tests/process/test_stopped_push_after_restart.py::test_member_that_missed_its_deselection_does_not_publish_the_stopped_push`,
  which fails without the fix.
