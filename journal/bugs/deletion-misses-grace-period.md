# Deleting the prefix did not end a preempted job's grace period

- **Found by:** a model testing release 0.9.0.
- **Symptom:** a node ran for the remaining 18 s of 20.
- **Cause:** in a preempted job, an exit beside a PMI barrier failed the launcher. It deleted its node key, and the ring of watches failed all others. A failed launcher looked for a cancellation only once.
- **Fix:** [the mismatch is no failure](preempted-job-loses-pmi-on-all-nodes.md). After any other failure of a preempted job, a launcher keeps and watches its node key until its processes have ended.
- **Test:** `TestPreemption/cancellation_after_an_exit` and `cancellation_after_an_abort` in test/e2e.
