# If Slurm's SIGTERM is 3 s late, the epilog cuts an MPI job's checkpoint to 3 s

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault: slurmd is paused for 4 s while its job is canceled. Anything that delays Slurm's SIGTERM by 3 s should do the same.
- **Symptom:** the launcher sends SIGTERM itself, and SIGKILL 3 s later, before Slurm has signaled any process: `the job failed on node 0: permission denied: user 1 has no grant`.
- **Cause:** slurmctld starts the epilog before it contacts the nodes. A launcher takes `job end` for a failure, and internal/gateway/pmi/termination.go:20 kills the ranks unless its own SIGTERM comes within 3 s. journal/bugs/ended-job-reports-rank-status.md relies on SIGTERM winning that race, by 12 to 37 ms on one machine.
- **Fix:** [the epilog waits](../slurm-job-end.md) until Slurm reports that no node has a process of the job.
- **Cost:** a job stays COMPLETING for up to 1 s longer, and its epilog calls `squeue` once a second.
- **Test:** the scenario of this name.
