# A launcher of an earlier release learned of a preemption only after `--timeout`

- **Found by** a model testing the fix of [bug-late-sigterm-fails-completed-job](late-sigterm-fails-completed-job.md) with mixed releases. No release had it.
- **Cause.** A launcher whose ranks have exited only requests a preemption, and launchers of 0.7.0 and earlier ignore that request. Their ranks could lose the grace period.
- **Fix.** Each launcher registers `pmi/watcher/INDEX`. If a node has no such key, the signaled launcher preempts the job at once.
- **Rejected.** A short wait for a reaction: it cannot tell an earlier release from a node whose broker is down.
- **Cost and limits.** One empty key for each node, in the existing commit, and one listing for each such SIGTERM. With mixed releases, a late SIGTERM can fail a completed job, as in 0.7.0.
- **Test.** `TestExecOutcome/earlier_launcher` in test/e2e.
