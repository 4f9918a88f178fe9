# After a suspension by Slurm, a lock's program ran beside the next holder

- **Found by:** a model testing release 0.9.0 under Slurm.
- **Symptom:** after `scontrol resume`, 16 processes wrote to the protected file while the next holder ran.
- **Cause:** Slurm stops every process of a step, including the supervisor. Its deadline was a Go timer, which raced with the program after SIGCONT.
- **Fix:** a kernel timer kills the supervisor 1 s after its time for SIGKILL, unless it has begun to send that. `Pdeathsig` then kills the program. For 3 s after a SIGTSTP, which Slurm sends 2 s before SIGSTOP, the supervisor also gives each descendant a guard, which kills it when the supervisor dies.
- **Rejected:** ending the job at SIGTSTP would also end it for a short suspension. Guards at all times need a walk of the tree at each renewal, and still miss the newest processes.
- **Cost and limits:** a stop or a freeze without SIGTSTP leaves the descendants until `lease run` continues. So does a fork in the last 50 ms before the stop.
- **Test:** `TestLeaseRunEndsBeforeItsLease/all_processes_stopped` in test/e2e.
