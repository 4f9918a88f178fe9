# SIGTERM failed a job whose ranks had all succeeded

- **Found by** a model testing `rootcast exec` with a broker that was paused at the end of the job.
- **Cause.** Until the exit barrier completed, a launcher published every SIGTERM as a preemption, even if no rank was left.
- **Fix.** A launcher whose ranks have exited only writes a request to `pmi/reserve`. A launcher that still has ranks when it sees the request preempts the job. Otherwise no rank was signaled, and the job keeps its status.
- **Rejected.**
  - A mark in `pmi/abort` that exited nodes ignore: a launcher of an earlier release would end its ranks while the others report success.
  - A delay before the preemption: it would miss an outage of another node's broker.
- **Cost and limits.** Every launcher of a job on several nodes watches `pmi/reserve`, as only those of MPICH 5 jobs did. Such a preemption takes one more commit. If only launchers of earlier releases still have ranks, and they get no SIGTERM themselves, it starts `--timeout` later.
- **Test.** `TestSIGTERMAfterLastExitKeepsStatus` and `TestExecOutcome/exited_node_signaled` in test/e2e.
- **A regression, fixed.** A model testing the fix sent SIGINT just after such a SIGTERM. It became the first failure, so it did not end the grace period that the request had begun on other nodes. The requested preemption now counts first. Test: `TestExecOutcome/request_interrupted`.
