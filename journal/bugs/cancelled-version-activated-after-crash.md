# If a receiver crashes during a publication that is then cancelled, that version's hook still runs, and its gate opens at the next push

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** The member shows the cancellation and keeps its current version. The next push opens the cancelled version's gate and runs its hook. After a cancelled rollback, the hook runs for the old version although `current` has not changed.
- **Cause:** `VersionPublisher` writes the record and `hook-pending` before it switches `current`, and nothing undoes that for an aborted transfer. Only the `.next` link keeps the gate closed, and the next publication replaces it.
- **Fix:** Each publication first withdraws another version that `.next` names, and drops the hook of a rollback that never switched `current`. No hook starts for a version that is newer than the current one.
- **Cost:** None
- **Test:** `tests/process/test_interrupted_publication.py::test_next_push_does_not_open_the_cancelled_version` and `tests/process/test_interrupted_publication.py::test_cancelled_rollback_runs_no_hook`. Both pass if the receiver is killed before the command. They skip if the restarted receiver publishes before it learns of the cancellation.
