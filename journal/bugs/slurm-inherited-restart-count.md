# A Slurm job inherited its submitter's attempt

- **Found by:** a model testing the Slurm scripts.
- **Symptom:** a job that a requeued job had submitted got a prefix without a grant.
- **Cause:** `sbatch` exports `SLURM_RESTART_COUNT`, and Slurm resets it only on a requeue.
- **Fix:** if the variable is set, `task-prolog` asks `scontrol`. It keeps the variable if that fails.
- **Cost:** one request to `slurmctld` for each task of such a job.
- **Tests:** `TestTaskPrologIgnoresInheritedRestartCount`.
