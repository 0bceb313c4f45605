# `submit_job.sh` silently drops the argument `:` from a job's command

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** `echo chr1 : 100` printed `chr1 100`.
- **Cause:** `sbatch` and `srun` take it for the separator of job components.
- **Fix:** Every argument passes through both with a prefix. A first attempt protected it only from `srun`, and the test showed that
  `sbatch` drops it too. `srun` now also exports the batch script's environment.
- **Cost:** None
- **Test:** `tests/process/test_slurm.py::test_job_gets_its_arguments_unchanged`
