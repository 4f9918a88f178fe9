# The route of a commit

Release 0.4.0 replaced the copies, the route switch, the pacer and the hedges to the leader. c44952b is the last commit with them. See [replication-credit.md](replication-credit.md) and [parent-choice.md](parent-choice.md).

## Problem

A relay's parent is a follower. The relay can send commits to that parent, which forwards them in batches, or open a second
connection to the leader. The first spares the leader 64 connections and their small packets. The second saves a round trip.

## Measurements

The cluster is that of [scale-0.3.0.md](scale-0.3.0.md), at `full`. Its speed drifts by more than the effect, so both routes
ran at once, on 12 to 15 of the 64 machines each, and the machines were rotated between three runs of 14 s. Figures are
milliseconds, the median over the machines, for each run.

| Workload | Route | Commit p50 | Handoff p50 | Handoff p99 |
|---|---|---|---|---|
| `jobs`, 2,000 commits/s, no reads (one run) | leader | 8.7 | 12.1 | 23 |
| | parent | 11.5 | 15.0 | 29 |
| `jobs` | leader | 24, 25, 22 | 32, 31, 31 | 142, 209, 245 |
| | parent | 34, 31, 27 | 41, 37, 34 | 128, 105, 150 |
| `zipf` | leader | 54, 64, 39 | 250, 310, 241 | 1,204, 2,761, 1,769 |
| | parent | 113, 127, 124 | 140, 150, 139 | 2,343, 2,376, 2,720 |

In one run of `jobs` with every relay on the parent route, the leader received 36,000 packets a second in place of 50,000 to
54,000. Its CPU time (2.5 cores against 2.3 to 3.4) and its output (90 MB/s) did not change measurably.

The parent route has the lower handoff p99 in `jobs`, and the lower p50 in `zipf`. The likely reason does not generalize: in
these runs a handoff's reader has the writer's relay, so on the parent route it waits for one member's apply, and on the
leader route for the slower of two. A reader under another member waits for two on either route. That case was not compared.

## Choice

Straight to the leader, which has the faster commit in all seven runs. `--commits-via-parent` remained for a leader that is short of
network capacity, until release 0.4.0: e61866b is the last commit with it. It lowered the leader's packets and, in one run of 30 s, its output.
But the second comparison gave it a handoff p99 of 120 to 165 ms against 56 to 78 unless copies were sent too, and 0.4.0 has no copies.

Bursts now take the parent route by default: see [batch-copies.md](batch-copies.md). [packet-rate.md](packet-rate.md#the-second-comparison) compares the routes again.
