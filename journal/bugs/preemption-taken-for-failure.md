# A preemption was taken for a failure

- **Found by** a model testing `rootcast exec`. If a rank got SIGTERM before its launcher, the other nodes lost the grace period.
- **Cause.** The rank's death was published as an ordinary failure.
- **Fix.** After status 143, the launcher waits 1 s for a preemption.
- **Cost and limits.** A job whose rank alone gets SIGTERM fails 1 s later, and a peer that fails meanwhile decides the status. A rank whose handler exits with another nonzero status before the launcher's signal still fails the job.
- **Test.** `TestExecOutcome/rank_signaled_first` in test/e2e.
