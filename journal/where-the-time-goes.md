# Where the time goes on 12,100 brokers

The main job is the start of 1M ranks with `Fence`, and `jobs` at the `exascale` rates. [scale-0.10.0.md](scale-0.10.0.md) has the other runs, and [where-the-time-goes-0.9.0.md](where-the-time-goes-0.9.0.md) the method and the previous analysis.

There were 12,100 broker processes and 1M connections. Five machines of 8 vCPUs and 32 GiB were members, and each of 110 others ran a relay, its 109 leaves and their clients. They share hosts, and their network is a tunnel that uses their own CPUs.
**These machines were of an older CPU type than most in the other runs,** so compare only the rows of this page. *New* is "journal: trace the stall of a peak on untouched memory", and *old* is 0.9.0. Both had the new generator.
No answer was wrong. **None of the goals for this size was met.**

## The limit

| Term | Count | Least time |
|---|---|---|
| The addresses reach the leader | 300 MB over plain TCP, with [`links`](../test/scale/links) | 1.1 s |
| Each member builds the tree | The hashes of a rank take 2.1 µs, and the tunnel leaves 6 vCPUs. This can overlap the upload | 0.35 s |
| The ranks' peers leave the members | 4.3 GB from five members, with `links` | 1.5 s |
| **A start** | The upload and the reads; 2.9 s if the builds do not overlap | **2.6 s** |
| The same if the leader sends all four copies | They took `links` 2.2 s | 3.7 s |
| **Commits of `jobs`** | Four copies of 420 B, at the 535 MB/s of that transfer | **320,000 a second** |
| **A handoff** | Three round trips of 2 ms and a sync | **6.5 ms** |

## The start

Each pair of starts had a new store, in this order, beside 10,000 commits and 100,000 reads a second. Cells are the seconds until half of the 11,990 leaves, 90% and all had finished. No call failed, and a deletion took 0.01 to 0.02 s.

| Nodes, keys | First calls | Released | Peers read | Wide read | Times the limit, at 90% | Other jobs' handoff p50, p99, ms | `hops` |
|---|---|---|---|---|---|---|---|
| Old, 2M | 1.1, 1.7, 5.3 | 7.7, 7.9, 8.9 | 11.9, 12.8, 17.3 | 12.8, 14.4, 21.9 | 5.5 | 48, 467 | 28, 167 |
| | 0.9, 1.4, 3.6 | 7.2, 7.3, 7.7 | 11.5, 12.6, 18.3 | 12.0, 13.4, 20.2 | 5.2 | | |
| **New, 2M** | 0.9, 1.7, 3.8 | 7.0, 7.1, 7.5 | 10.3, 11.2, 15.0 | **11.1, 12.9, 16.0** | 5.0 | 52, 365 | 24, 110 |
| With a handover | 0.9, 1.3, 4.2 | 7.7, 7.9, 8.1 | 11.1, 11.8, 14.0 | **11.3, 12.4, 15.0** | 4.8 | | |
| Old, 2M, with a handover | 0.9, 2.1, 5.8 | 11.4, 11.5, 12.2 | 15.2, 16.6, 24.8 | 15.8, 17.7, 27.8 | 6.8 | 53, 522 | 23, 186 |
| | 0.9, 1.6, 4.4 | 7.5, 7.6, 8.4 | 11.3, 12.4, 19.7 | 11.5, 13.1, 20.8 | 5.0 | | |
| **New, 2M** | 0.9, 1.5, 2.8 | 8.1, 8.3, 8.6 | 10.7, 11.4, 13.9 | **10.9, 12.0, 14.8** | 4.6 | 58, 346 | 19, 96 |
| | 0.8, 1.1, 3.3 | 5.9, 6.0, 6.5 | 8.9, 9.6, 12.8 | **9.3, 10.3, 14.4** | 4.0 | | |
| **New, 50M** | 0.9, 1.6, 4.4 | 8.3, 8.4, 8.7 | 10.7, 11.6, 14.2 | **11.0, 12.3, 17.3** | 4.7 | 47, 383 | 18, 96 |
| With a handover | 0.8, 1.6, 4.5 | 11.5, 11.6, 12.2 | 14.8, 15.5, 19.7 | **15.3, 16.6, 21.7** | 6.4 | | |

With 2M keys, the reads after the release took 3.7 to 5.8 s until 90%, against 5.5 to 6.5, and the long tail 2.6 to 4.1 s, against 6.8 to 10.1. **The fence is no faster.**
Other jobs' p99 fell by a quarter, but so did that of `hops`, of which it is 3.3 to 4.0 times, against 2.8.

## `jobs`

| Nodes, keys, share of the target, seconds | Commits, reads a second | Handoff p50, p99, ms | Commit | Read | `hops` | Failed calls, with the warm-up | Machines with any |
|---|---|---|---|---|---|---|---|
| New, 2M, 100%, 20 | 141,000, 6.1M | 3,670, failed | | 791, failed | 37, 209 | 4.6M | 110 |
| Old, 2M, 100%, 20 | 130,000, 4.8M | 4,588, failed | | 3,211, failed | 41, 231 | 10.5M | 107 |
| New, 50M, 75%, 60 | 117,000, 5.9M | 86, 3,195 | 47, 2,376 | 15, 8,290 | 32, 230 | 643,672 | 31 |
| **New, 50M, 100%, 300** | **110,000, 1.8M** | Failed | 5,308, failed | Failed | 25, 140 | **370M** | 110 |
| New, 50M, 50%, 60, right after that | 80,000, 4.0M | 43, 241 | 29, 446 | 3.5, 84 | 27, 100 | **0** | 0 |
| New, 50M, 100%, 335, with pipelines on four leaves of each machine | 130,000, 7.8M | 786, failed | 520, failed | 1.8, failed | 30, 131 | 25.7M | 102 |

The last row leaves the clients' machines half idle, so it measures the members. Its leader was killed after 300 s.

## Where the machines' time went

Percent of their CPU time, in the start that was released after 8.3 s and in `jobs` with 50M keys. The sampler did not recognize the ranks' processes, so in the start they count as the brokers' network.

| Phase | Machines | Store | Clients | Network | Disk | Steal | Idle | Store's threads in a run queue | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| Until 90% were released | Leader | 35 | 1 | 22 | 2 | 4 | 35 | 1.7 | 178 |
| | Followers | 27 | 1 | 16 | 1 | 1 | 53 | 0.6 | 33 |
| | Brokers | 13 | 3 | 8 | 0 | 7 | 69 | 1.4 | 1 |
| Until 90% had read | Leader | 18 | 1 | 17 | 2 | 3 | 57 | 0.5 | 40 |
| | Followers | 30 | 1 | 19 | 1 | 1 | 47 | 0.5 | 280 |
| | Brokers | 33 | 3 | 21 | 0 | 8 | 35 | 4.5 | 7 |
| From the release to their end | The first 99 of those | 38 | 3 | 25 | 0 | 5 | 28 | 4.8 | 8 |
| | The last 11 | 34 | 3 | 17 | 0 | **28** | 18 | 7.6 | 3 |
| `jobs` at 50% | Leader | 35 | 1 | 18 | 1 | 0 | 44 | 1.0 | 144 |
| | Brokers | 27 | 17 | 11 | 0 | 6 | 39 | 4.8 | 3 |
| At 100% | Followers | 41 | 1 | 17 | 2 | 2 | 37 | 1.1 | 126 |
| | Brokers | 41 | 28 | 14 | 0 | 4 | 13 | **44** | 6 |
| At 100%, with pipelines | Leader | 42 | 1 | 21 | 2 | 0 | 34 | 1.2 | 228 |
| | Followers | 47 | 1 | 21 | 1 | 2 | 27 | 1.8 | 100 |
| | Brokers | 20 | 14 | 4 | 0 | 6 | 54 | 0.4 | 4 |

What the idle machines waited for, as the mean milliseconds of the requests that entered each stage:

| Requests | Leaf's window | Relay's window | From the relay to the reply | In the member |
|---|---|---|---|---|
| Commits until the release | | 995 | 115 | Admission 149, replication 29, apply 14, sync 2 |
| Reads after it | 1,162 | 123 | 41 | |
| Reads of `jobs` at 100% | 1,765 | 2,152 | 2,123 | |
| Commits at 100%, with pipelines | | | | Replication 334, apply 92, sync 1 |

## What stands in the way

1. **The leader's network bounds the fence and the commits.** Among the small packets of 110 relays it sent 150 to 290 MB/s, where plain TCP sent 535. Its tunnel never used much over two cores, and a third of its CPU time was idle.
   Builds took 2.3 and 4.6 µs a rank in two earlier profiles, and are not the bound. Four connections to each follower did not shorten the fence here. With them, [half of the copies](scale-0.10.0.md#starts-and-three-members-again) saved only a tenth, so fewer copies alone would not reach the goal.
   **Not explained:** this cluster's leader made 150,000 commits a second for 12 s with 2M keys, but 133,000 for five minutes with 50M and a backlog.
2. **The target saturates the clients' machines, and the reads then collapse.** They fell to 22% of the offered rate within a minute, and stayed there while the members were a third idle.
   A machine's leaves took 2.9 cores and its generator 2.2, while its relay got 0.4, less than at half the load. Leaves changed parents 657,000 times in ten minutes that were mostly this run, and each change is a TLS handshake.
   [saturated-relays.md](saturated-relays.md) has two causes that reproduce on one machine. Whether 0.9.0 collapses as far was not measured. A real relay does not share 8 vCPUs with 109 nodes, but **a completed rate that falls under overload is a bug, and is open.**
3. **At 75%, the failures follow steal time, but not only.** Twelve machines with over 40% in some 10 s had 93% of them, mostly reads that the generator started late. Three of the 57 with under 20% had 2,022.
   Leaves also move to other machines' relays, which may carry a slow machine's delay to them. That was not traced.
4. **Each build's slowest fence had a handover for latency.** In the new build's, the successor then made only 10,000 versions a second for 3 s before the release. There were 24 handovers in 17 minutes, although the members mostly had under 5% steal time.
5. **The reads of a start are even over the followers,** at 385 to 436 MB/s each, but the leader served under 3% of them. They last about 3 s there, and the rest is the brokers' machines, where 109 leaves each read 12,000 addresses.
   In `jobs` at 100% with 2M keys, one follower still served 1.7M keys a second and another 0.2M.
6. **The long tail is slower machines.** In the six new starts the last 11 had 15 to 35% steal time, and the others 5 or 6%. Their share of the work is the same, and their ranks cannot be moved.
