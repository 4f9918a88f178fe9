# SIGINT ended the grace period on one node only

- **Found by** a model testing `rootcast exec`. The other launchers of a preempted job kept their ranks for 5 min, also after the prefix was deleted.
- **Cause.** Only a local signal ended a grace period, because no other failure may.
- **Fix.** A launcher whose node key is gone while its lease lives knows that the job was canceled, and ends its grace period. An interrupted launcher of a preempted job cancels it. A lost lease or a dead peer still leaves the grace period whole.
- **Cost and limits.** A launcher that has already left a failed job, and only waits for its processes, needs its own signal.
- **Test.** `TestExecOutcome/grace_period_ended` in test/e2e.
