# A step that `srun --jobid` started got the prefix of attempt 0

- **Found by:** a model testing the Slurm scripts.
- **Symptom:** In a requeued job, the step had no grant for its prefix.
- **Cause:** `task-prolog` read an absent `SLURM_RESTART_COUNT` as 0, but Slurm sets it only for the batch script.
- **Fix:** It asks `scontrol` unless the inherited `ROOTCAST_JOB_PREFIX` has the same job and count. If `scontrol` fails, it still uses the variable.
- **Cost:** One request to `slurmctld` for each batch script, and for each task of a step that does not inherit the prefix, as under `salloc`. The steps of a requeued batch script no longer send any.
- **Rejected:** Recognizing an attached step by its lack of `SLURM_SUBMIT_HOST`. It can inherit that from another allocation.
- **Tests:** `TestTaskPrologAsksSlurmUnlessInheritedPrefixConfirmsAttempt`.
