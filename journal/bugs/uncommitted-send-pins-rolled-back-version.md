# A repeated `send` that failed without a majority keeps a member on a rolled-back version

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** A member misses a rollback to v1, and then hears a `send` of v2 that reaches no majority. It keeps v2 until the next command.
- **Cause:** `TransferSlot::reconcile_dataset` gives the stored v2 the generation of the uncommitted run, which outranks the rollback.
- **Fix:** `TransferSlot::stop_abandoned_run` stops such a run once its sender is gone and a refresh of the record has
  found no verdict. The refresh is needed because a member confirms its current version before the commit. The same
  mistake kept a member from fetching a missed version after a `rollback` without a majority. It also applied to the
  predecessor of a cancelled push, which now counts with the generation of its publication unless its run was committed.
- **Cost:** None
- **Test:**
  `tests/process/test_current_version.py::test_member_follows_a_missed_rollback_after_a_send_without_a_majority` and the
  two tests after it. The tester's reproduction passes.
