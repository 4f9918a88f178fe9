# When a Slurm job ends in the store

## Problem

The scripts assumed that `EpilogSlurmctld` runs once, to its end, after the prolog and after the job's processes. Slurm 22.05 promises none of that.
`deallocate_nodes` starts it before it contacts the nodes. `job_signal` and `_job_complete` kill the process groups of a starting job's scripts, and a requeue runs it beside the prolog.
So `job end` [cut](bugs/slurm-epilog-before-sigterm-cuts-checkpoint.md) [checkpoints](bugs/slurm-epilog-cuts-lock-grace-period.md), or [never ran](bugs/slurm-cancel-at-start-leaks-grant.md).

## Rule

A job ends in the store when it has no nodes in Slurm. For a completing job, `squeue` lists only the nodes that have not reported the end of its processes.
The epilog waits for that. One process, `reconcile`, applies the same rule to the jobs whose epilog did not finish.
The prolog creates the job's record and detaches `reconcile` before `job start`, so no grant exists without that owner. The record's lock orders a start and an end.

| Option | Verdict |
|---|---|
| `exec`, `lease run` and `lock` keep the grace period after `job end` | Rejected: the lock's key is gone, so it could have two holders, and a checkpoint could not use the store |
| The epilog sleeps for `KillWait` | Rejected: it delays every job, and a late slurmd still loses |
| The nodes' `Epilog` | Rejected: it needs the certificate on every node, and none knows that it is the last |
| The epilog detaches itself | Rejected: Slurm can kill it before that |
| A process for each job, from the prolog | Rejected: 10,000 processes would poll the controller |
| A systemd timer | Rejected: existing sites would have to enable it |
| Compare the store's grants with `squeue` | Rejected: it would delete the keys of a job that somebody started by hand |
| Records on the controller | Chosen |

## Limits

- `reconcile` checks the cluster's name before each end, because another cluster's `squeue` would show every job as gone.
- If the record cannot be created, the job still starts, and only its epilog ends it.
- A backup controller does not see the primary's records unless they share the directory. Its epilogs work without them.
- A node that Slurm has marked as down counts as having no processes.
- The load of `squeue` on a large controller was not measured.
