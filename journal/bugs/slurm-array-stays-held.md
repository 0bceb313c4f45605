# A Slurm job array stays held if one of its tasks was updated and then cancelled while it waited

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** After `scontrol update JobId=4_2 ...` and `scancel 4_2`, the push is delivered and every node has the
  feature. The other tasks stay `JobHeldUser`.
- **Cause:** `scontrol update JobId=4` changes the pending tasks, but fails with "4_2: Job has already finished".
  `release_jobs` therefore omits the release, and the cleared comment hides the job from later batches.
- **Fix:** Each step of a release follows from the job's state in `squeue`, not from the exit code of `scontrol`.
- **Cost:** Two more `squeue` calls in each batch.
- **Test:** `tests/process/test_slurm_arrays.py::test_array_with_an_updated_task_is_released`, run ten times. Without
  `scancel`, the array is released.
