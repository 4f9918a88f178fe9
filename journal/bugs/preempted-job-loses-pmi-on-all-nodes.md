# One rank's exit ended PMI on every node of a preempted job

- **Found by:** a model testing release 0.9.0.
- **Symptom:** the checkpoint handlers of another node found their PMI sockets closed.
- **Cause:** in a preempted job, an exit beside a PMI barrier failed the launcher. It deleted its node key, and the ring of watches failed all others.
- **Fix:** that mismatch now breaks only the barrier. The node announces it at that round, every node closes the connections of its waiting ranks, and all go on serving until their ranks have exited. A launcher's waits for the others include the grace period.
- **Test:** `TestPreemption/exit_beside_a_barrier` in test/e2e.
