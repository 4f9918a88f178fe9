# Leases

## Problem
250,000 leases with a TTL of 10 s are 77,000 renewals a second, twice the peak commit rate. They must not take versions or
much of the apply worker, and no failure of the store may expire one early. Redis clients also need keys that expire without an owner.

## Decisions
| Question | Choice | Rejected |
|---|---|---|
| Where a renewal lives | In the log, merged for 25 ms at each hop | In the leader's memory: the deadlines would be outside checkpoints and digests, and expiry would need a protocol of its own |
| A lease's ID | The version of its grant: unique, increasing, and its token names the store | A random ID from the client: it allows a grant and a put in one commit, but can collide and is no fencing token |
| Expiring keys | A deadline on the key's attachment | A hidden lease for each: two records, and elections would extend it |
| Extension by a new leader | One timestamp, set by Raft's empty first entry and applied when a deadline comes up | Rewriting every lease in that entry |
| Many expiries at once | About 4,096 leases and keys an entry, in one commit. The leader paces those entries ([slow-corners.md](slow-corners.md)) | All at once, which would stall commits when a large job dies |
| A client without a renewal for one TTL | Tells its owner and stops. `ResumeLease` continues | Renewing on: an owner that stepped down would hold its keys forever |

An idle leader writes no entries, so an election would lose all time since the last one, and a key with a TTL of an hour could
live for two. While any key has a TTL, the leader therefore writes an entry each second.

## A bug that the simulation found
The first version trusted the leader's monotonic clock. In at least 18 of 400 schedules, a forward jump of it expired a lease
early. Log time now skips any gap of more than three ticks between two readings of that clock, which also covers a paused
leader. The next 600 schedules passed. A shorter jump still counts, so the checker allows 300 ms.

## A stall of commits
Heartbeats need no disk, so a leader stays while a majority's disks hang, and its entries [expired every lease](bugs/stalled-disks-expire-leases.md) afterwards.

| Option | Verdict |
|---|---|
| The leader steps down, so that an election renews the leases | Rejected: it would no longer confirm reads, and a vote needs the disks too |
| Stop log time while the oldest uncommitted entry is old | Rejected on paper: under a steady backlog that always holds, and nothing would expire |
| Renew every lease after a stall | Rejected on paper: repeated stalls would keep a dead client's lease for good |
| Stop log time once the commit index has waited for 0.4 s | **Chosen.** Each commit restarts it. The log's format is unchanged |

The same rule covers [a leader that applies nothing](bugs/stalled-apply-expires-leases.md), after 0.8 s. Asking the governor whether it waits would have missed a long build.
The longer time keeps ordinary builds, of up to 250 ms by their estimate, from making barriers confirm their callers.

## Cost of a renewal
The state must be copied in constant time at each Publish. `BenchmarkRenewal` renews 250,000 leases in random order, 500 an
entry. Three alternating runs, on a machine that other jobs loaded:

| Design | µs a renewal | Bytes allocated |
|---|---|---|
| Renewal time in a copy-on-write B-tree, and an exact deadline index (commit 8874ece) | 5.7, 6.3, 6.9 | 3,360 |
| Renewal times in copy-on-write pages of 63, and an index that is corrected when a deadline comes up | 1.4, 1.3, 1.5 | 580 |

The guess for the first was 2 µs. In the `lease` workload it took 57% of a core of the apply worker. The two parts of the
second design were not timed apart.

## 250,000 live leases
`rootcast-bench run --workload lease --scale small --duration 16s`, at 1,000 commits/s, on 32 cores that other jobs loaded
(load average 30 to 100). Each cell is without and then with the leases. No lease was lost in any run.

| Run | Commit p50, ms | Commit p99, ms | Cores of 3 members | Log entries in 8 s |
|---|---|---|---|---|
| B-tree; a client goroutine for each lease | 5.1, 7.3 | 17.9, 158 | 2.0, 4.2 | 4,281, 5,404 |
| The same, with profiling | 5.2, 6.6 | 18.9, 676 | 2.1, 5.0 | 3,538, 5,773 |
| Pages; a client timer for each lease | 1.7, 2.1 | 10.8, 10.4 | 2.4, 3.7 | 6,293, 7,596 |
| The same | 2.4, 3.0 | 6.8, 13.7 | 2.7, 4.0 | 5,835, 6,830 |

The tail of the second run was the generator's own: it started requests 540 ms late at p99, and its collector spent 11
CPU seconds scanning the stacks of 250,000 parked goroutines. The leases added about 300 MiB to a member's resident size.
They were not measured at the peak commit rate.
