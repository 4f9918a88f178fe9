# Retaining an allgather's values for late ranks

**Problem.** The release deleted the values at the next version, so only the members' recent snapshots had them. A rank that learned of the release 12 s late, or after a restart of the members, failed while the others went on.

| Option | Why not |
|---|---|
| A longer history window, or a pin for each arrival set | A pin retains the whole tree of that version, and no pin survives a restart |
| The leader commits the values again if a rank is late | A restart before that loses them |
| Leave the keys in the tree until all ranks have read them | Programs rely on no keys remaining when the call returns, and on the quota being free for the next round. Clients of 0.9.0 list the prefix, and would get two rounds |
| Retain the last round of every name until it is evicted | No receipts, but the budget is always full, in every checkpoint, and other jobs' traffic decides how late a rank may be |
| A broker confirms for its ranks when it gets the release | A paused process, or a restart during the listing, still loses them |
| A withdrawal after the release counts as the receipt | A broker that resumes from a pause withdraws all its callers, which are the ones that need the values |
| A request that reads the retained values from a member | No cache on its path, so after a restart every node would fetch all values from the members |

None of those was built.

**Chosen.** The release copies the values into the barrier table, which is replicated and in checkpoints. Each client sends a receipt without waiting, and its broker merges a second of them into one commit, which takes no version.
A late rank recalls the values: the state machine puts them at one version and deletes them at the next, so the ordinary listing and its caches do the rest. Ranks that are late together share that version, and a round is recalled at most every 5 s.

**Bounds.** The values use the heap that is reserved for leases, and yield to those. The user with the most bytes loses its oldest round first. The next release of the name drops a round, and so does a deletion of its prefix. That covers lost receipts, calls whose round a saved session may repeat, and clients of 0.9.0, which send none.

**Cost.** `BenchmarkAllgatherRelease`, the puts and the release of 1,000 values of 1 KiB, took 4.6, 5.2 and 5.1 ms before, and 6.6, 6.6 and 6.1 ms after, in alternating runs on a busy machine. A call gains one write to its socket, and no wait. A broker sends at most one more commit a second.

**A wrong guess.** The first test paused the late rank's broker. It hung in 2 of 48 runs under load: after an election a round completes only once each broker has confirmed its callers. It now pauses the rank's process.
