# Slurm jobs stay held for good if `sync_features.py` is interrupted

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** Jobs stayed `JobHeldUser` although every node had the feature.
- **Cause:** The comment, which marks a job, was cleared before the release.
- **Fix:** Each step follows from the job's state, and the comment is cleared last. A failed release is repeated.
- **Cost:** Two more `squeue` calls in each batch, and one more `scontrol` call for each job.
- **Test:** `tests/process/test_slurm.py::test_failed_release_is_repeated`
