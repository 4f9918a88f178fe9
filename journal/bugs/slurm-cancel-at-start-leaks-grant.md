# A Slurm job that is canceled as it starts keeps its grant and quota forever

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, under Slurm 22.05 with the shipped scripts: `scancel` of a job array while its prologs run. Ending `srun` by a signal and `scontrol requeuehold` at that moment also leak.
- **Symptom:** 1 to 3 grants remain within 48 canceled jobs. In a mixed run of 181 batch jobs and further `srun` calls, 9 remained. The user keeps write access and 1 GiB of quota, each leftover counts against the limit on running jobs, and by J2 the prolog fails for another user who gets that job ID later.
- **Cause:** deploy/slurm/epilog:2 and 8 assume that the epilog runs to its end, and after the prolog. Nothing reconciles the store with Slurm. Two cases were seen in slurmctld's log: 1. When a configuring job is canceled, Slurm kills its scripts, and that can include the epilog that it has just started (`EpilogSlurmctld killed by signal 9`). The prolog can have committed by then. 2. On a requeue, Slurm starts the epilog beside the running prolog. `job end` can then lose: `EpilogSlurmctld exit status 1`.
- **Fix:** the prolog records the job and starts [a process that ends it](../slurm-job-end.md) once it has no nodes. That also covers the epilog that Slurm kills after a failed batch launch, and one that fails in an outage.
- **Cost:** one `squeue` every 5 s while any job runs, and a file for each job on the controller.
- **Test:** the scenario of this name, and `slurm-killed-epilog-leaks-grant`, which forces both orders.
