# With Slurm's PMIx and no helper, MPICH 5 aborted

- **Found by:** a model testing release 0.9.0 under Slurm with `MpiDefault=pmix`.
- **Symptom:** `MPI_Init` aborted with `Found both env vars PMI_SIZE and PMIX_NAMESPACE`.
- **Cause:** the launcher selected PMI-1 for MPICH, and removed the address of the scheduler's PMIx server, only if its own helper ran.
- **Fix:** it does both for every rank.
- **Test:** `TestRanksDoNotInheritSchedulersPMIx` in test/e2e.
