# `exec` reported the peer of a rank that SIGTERM had ended

- **Found by** a model reading the fix for ranks that are signalled before their launcher.
- **Cause.** The launcher waits 1 s for a preemption before it reports such a rank. A peer that failed meanwhile was first.
- **Fix.** The launcher records the rank at once, and claims the first failure by writing its index over the padding of `pmi/reserve`, which adds no bytes. Another launcher that finds a claim waits for `pmi/abort`.
- **Cost and limits.** If the claiming node dies in that second, the others report their own failure 7.5 s late. Launchers of earlier releases ignore a claim.
- **Test.** `TestExecOutcome/terminated_rank` in test/e2e.
