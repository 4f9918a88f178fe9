# Under Slurm, `lease run` and `lock` kill a checkpoint 5 to 8 s after SIGTERM

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, with the shipped scripts: `scancel` of a job that runs `rootcast lease run` or `rootcast lock`. A time limit, a requeue and a preemption start the same epilog; those were not run.
- **Symptom:** SIGKILL 6 to 8 s into a checkpoint that does not use the store, and `permission denied: ... user 1 has no grant`. That is also earlier than the documented `--ttl` and 5 s.
- **Cause:** the epilog's `job end` removes the grant within milliseconds of SIGTERM. The next renewal gets a final error (internal/cli/programlease.go:98), and internal/cli/leaserun.go:123 turns it into SIGINT, which starts the 5 s to SIGKILL, also during a grace period.
- **Fix:** [the epilog waits](../slurm-job-end.md) until Slurm reports that no node has a process of the job. `lease run` and `lock` are unchanged, and still end a program whose lock is gone.
- **Cost:** as for [`exec`](slurm-epilog-before-sigterm-cuts-checkpoint.md).
- **Test:** the scenario of this name.
