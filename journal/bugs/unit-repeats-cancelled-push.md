# The packaged units restart a cancelled or superseded run, which then publishes, or undoes a rollback

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** A minute after `treecast cancel`, the nightly unit sends the same version again, and every member publishes it. After a
  `rollback` from another host, the restarted push makes the rejected version current. The stream unit does the same.
- **Cause:** These runs had exit code 1, like a temporary failure, and `Restart=on-failure` repeats that.
- **Fix:** Both units pass `--permanent-failure-exit-code=2`, which is in their `RestartPreventExitStatus`. It applies to a run that was
  cancelled, or superseded by one that began later. A failure for a slow clock keeps exit code 1. A sender that is cut off until it fails
  learns of the later run [at its restart](restarted-push-undoes-later-command.md).
- **Cost:** A new option. Copies of the units need it.
- **Test:** `tests/process/test_unit_restarts.py::test_push_is_restarted_only_after_a_temporary_failure`,
  `tests/process/test_unit_restarts.py::test_cancelled_or_superseded_stream_is_not_restarted`. Both reproductions were rerun three times,
  and their controls once. They apply the units' restart rules without systemd.
