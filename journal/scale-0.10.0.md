# Runs on many machines for 0.10.0

## Questions

One machine cannot answer these: it has neither the members' links nor the 600 cores of the clients.

1. **Is the fence bound by the leader's copies or by the tree builds, and where do the members' CPUs go** in a start and at 160,000 commits and 8M reads a second?
   Only the members matter, so 56 small machines with a relay, a few leaves and a pipelined generator each suffice. Three members against five halves the copies and keeps the builds.
   The same cluster shows whether 50M keys fit a member's disk, and tries every script before a large cluster depends on it. It raised a question about plain TCP, which five machines answered.
2. **Why do calls fail at the target, and what does the leader's death cost there?** The failures of 0.9.0 needed 12,100 brokers and a connection for each session.
   Their machines were 60% busy, so this run spreads the same processes over more of them.
3. **Do larger segments, more connections or fewer relays lift the limit that the second run found?** It was in the members, so clusters of small machines suffice. This question came from that run, and was written down only after its own.
4. **What are the release's figures,** beside 0.9.0 on the same machines?

All machines are virtual and on shared hosts. Members have 8 vCPUs and 32 GiB, and their network is a tunnel that runs on those CPUs. Each machine's leaves are under its own relay.
Pairs are handoff p50 / p99 in milliseconds, and each figure is from one run. No run had a violation.

## 1. Three members against five

56 machines of 4 vCPUs, with a relay and four leaves each, for 8 minutes: 35 core-hours. The nodes are those of "bench: group every failed call, and cross-check summary files", before this release's changes for speed.

| Members | Fence of 1M ranks, s | 90% have read, s | Leader's output, MB/s | To each follower | Leader idle | Replication, apply stage, ms | Other jobs |
|---|---|---|---|---|---|---|---|
| 5 | 4.3, 4.1, 4.2 | 7.0, 6.4, 6.7 | 290 | 62 to 84 | 43% | 20, 3 | 45 / 251 |
| 3, with 7 to 26% steal time on the leader | 3.9, 4.5, 4.4 | 6.9, 8.1, 7.8 | 131 to 179 | 44 to 87 | 28% | 24, 14 | 56 / 598 |

**Neither the sum of the copies nor the builds bound that fence, but the rate of one connection.** Each follower's socket was busy all the time, with a round trip of up to 36 ms and often 1 to 2 MB unsent.
Builds were 28% of the leader's profile, or 2.3 µs a rank. One follower's connection was a fifth slower than the others'. It fell 0.8 s behind, and served no read for the first 1.3 s after the release.

Plain TCP on five such machines, in seven transfers of 1.5 s, three ways loaded: 2 core-hours.

| From one machine | Segment | MB/s to each peer |
|---|---|---|
| One connection to one peer | 16 KiB, as the nodes use | 98 to 191 |
| One to each of four | 16 KiB | 101 |
| | 32 KB; 60 KB | 112; 127 |
| Two to each of four | 16 KiB | 135 |

**`jobs` at the target ran for 40 s on 50M keys without a failure,** with 57 / 360 against 22 / 70 for `hops`. A member had 16 GB resident and 14 GB on disk. Replication needed 68 MB/s of each connection, which is nearly all that it carried.

**The leader's death at that load failed 51,893 calls,** on 11 machines, of which some had 1 to 3% steal time and were 45% idle. There was a new leader within 0.4 s, and no write was lost. Then:

1. One of the three followers fell 1 s behind, and its connection had no spare rate to catch up. The other two served all reads, and replication took 90 to 230 ms.
2. The store made 150,000 to 175,000 commits a second, so the backlog stayed.
3. The relays shared the shortage unevenly. At the same latency, one sent its 2,900 commits a second with no queue, and others 110 to 2,000, with 12,000 to 21,000 pending.
4. A commit was refused after 1.5 s in that queue, and its retry joined the end. [bugs/commit-windows-starve.md](bugs/commit-windows-starve.md) has the fix.

## 2. Failed calls on 12,160 brokers

174 machines for 7 minutes: 153 core-hours. 160 had a relay, 75 leaves and 6,250 connections each, and the store had 5M keys. The nodes are those of "tree: measure buffered writes without a build".

**At the target 4.0M calls failed, on every machine, although the brokers' machines were 35% idle** and four of the five members had under 8% steal time. So more headroom for the clients does not remove the failures.

| Failed calls, of the largest groups | Machines | Stage and error |
|---|---|---|
| 2.45M commits | 160 | Two attempts in a row were forwarded, and had no outcome in time |
| 0.66M commits | 160 | An attempt waited over 1.5 s in a relay's queue, and was not sent |
| 0.33M barriers | 160 | They timed out, since some ranks' commits had failed |
| 0.10M commits | 148 | For 11 s after the leader's death: a member had no contact with a majority |
| 31,450 reads | 2 | The generator started them over 5 s late |

- **The leader's link was the limit.** Each follower's connection carried 45 to 53 MB/s, with a round trip of 30 to 75 ms. The store made 98,000 to 136,000 versions a second, and a commit spent 170 to 490 ms in replication.
  The leader was 35% idle. Reads held 8M a second.
- After the leader's death, with one follower 4 s behind at 50% steal time, the rate was 66,000 to 82,000. No write was lost.
- Two starts were released after 6.0 and 7.3 s, and 90% of the leaves had read after 10.3 and 11.0 s. Other jobs had 47 / 383, and `hops` 20 / 160.
- **Mistake:** `hops` made five handoffs a second on each machine, and its packets took 0.6 cores of each member, whose tunnel never used much over 2. That overstates the shortage, here and in the first four rows below.
  The runs of 0.9.0 had the same load beside them, unless they passed another interval. Its default is now one handoff a second.
- A probe of 4 s whose threads sleep and wake predicts steal time, which a busy loop did not. Machines that it gave 0% had a median of 1% under load, and those with 35% or more had 32%.

## 3. The leader's link

Machines of 2 vCPUs with a relay and two leaves each, and 2M keys. Each run at the target lasted 17 s. *Stripes* is "peernet: stripe a backlogged bulk link over four connections".

| Cluster | Relays | Nodes | Commits/s | Handoff | Failed calls | Leader's output, MB/s |
|---|---|---|---|---|---|---|
| 170 machines for 16 minutes: 98 core-hours | 160 | "broker: stripe a backlog of fetches over the members" | 106,000, with a handover | 922 / failed | 636,509 | |
| | 160 | With segments of 60 KB between members | 98,000, with a handover | 1,352 / failed | 789,941 | |
| | 160 | With stripes | 127,000 | 586 / failed | 383,653 | 232 |
| | 160 | With stripes, and 60 KB on all links | 127,000 | 668 / failed | 418,665 | 229 |
| | 160 | "barrier: copy less for each arrival set, and skip a renewal's merge", with stripes | 122,000 | 918 / failed | 551,822 | 218 |
| | 110 | The same | 131,000, with a handover | 651 / failed | 292,701 | 222 |
| 122 machines for 9 minutes: 41 core-hours | 110 | "journal: record breadth-first builds, and two fixes of the cost of commits", with stripes, as the machines' first run | 167,000 | 158 / 3,277 | 2,903 | 291 |
| | 110 | 0.9.0 | 163,000 | 92 / 545 | 122,694, nearly all late reads on one machine | 288 |
| | 110 | The newer nodes again | 163,000 | 84 / 506 | **0** | 283 |

- **The clusters differ by more than the builds.** With 110 relays one leader sent 222 MB/s and another 290, for no cause that was found. Comparisons hold only within a cluster.
- **Wrong guess: that the segment size limits the link.** It gained a quarter with plain TCP, and nothing here. It stays at 16 KiB.
- Stripes gained a fifth, but the run without them had a handover.
- Fences on the first cluster took 5.2 and 6.8 s with the first row's nodes, 5.7 and 7.8 s with the fifth row's, and 5.9 s twice with entries of at most 256 KiB. The second of the middle pair had a handover.
- On the second cluster the leader was killed at three quarters of the target, and no call failed: 75 / 1,286 and 40 / 203 with the newer nodes, and 46 / 257 with 0.9.0.
  In the worst of these, a later handover chose a follower with 17 to 44% steal time over two with 1%. Those two had nearly all relays, so they probably answered no sooner.

### Starts, and three members again

120 machines for 5 minutes: 26 core-hours. There were 110 relays with two leaves each. *New* is "upstream: stripe only from a clearly slower parent, in chunks", with stripes. Each row has two starts, in this order.

| Nodes, members | Released, s | 90% have read, s | Other jobs | `hops` |
|---|---|---|---|---|
| 0.9.0, 5 | 4.8, 3.6 | 8.1, 6.8 | 45 / 248 | 17 / 133 |
| New, 5, with a handover | 4.2, 4.2 | 6.9, 6.9 | 50 / 532 | 18 / 201 |
| New, 3, with a handover | 4.1, 3.7 | 9.5, 10.5 | 103 / 705 | 19 / 329 |
| 0.9.0, 5 | 5.0, 5.7 | 8.3, 8.5 | 52 / 151 | 18 / 97 |
| New, 5 | 4.2, 5.0 | 6.9, 7.8 | 52 / 195 | 19 / 159 |

- **With four connections to each follower, half of the copies save about a tenth of the fence.** The leader then made 300,000 versions a second, and was still 35% idle.
- The four followers sent 350 to 535 MB/s each in the reads, although they had 7 to 46 children. The leader served reads only in their first second or two.

## 4. The release

170 machines were started and 115 kept, for 33 minutes: 544 core-hours. [where-the-time-goes.md](where-the-time-goes.md) has the starts, the load and the analysis.

| The leader is killed at the target, with 50M keys | A new leader after | Commits of `durability` | A machine's longest, s: median, most | Calls |
|---|---|---|---|---|
| With 1M connections, 12 s into the load | 0.6 s | 9,430, none lost | 4.0, 17.6 | They failed before and after: 106,000 commits and 5.7M reads a second over 25 s |
| With pipelines, after 300 s | 0.6 s | 9,315, none lost | 2.9, 36.5 | They failed before and after. Handoff p50 went from 0.8 s to between 1.1 and 1.6 s |

The store was overloaded before both deaths, so they show that no write is lost, and not what a death costs. The killed member served again 31 s after its restart. The load of 50M keys took 116 s.

- **Mistake: the clients had no headroom.** The plan was to get it by keeping the 110 quietest machines, since 160 relays had seemed to cost the members more than 110. But all machines of this cluster lacked AVX-512, which no earlier cluster's did,
  and they were 65% busy at three quarters of the target. A second probe two minutes after the first gave about a fifth of the kept machines 25% or more.
  More machines need relays on machines of their own, which [cluster.sh](../test/scale/cluster.sh) supports and no run tried.
- **Mistake:** the sampler missed the ranks' processes here and in the earlier runs, because `$BIN` held symbolic links.
- Each generator checked the bytes of every value. Versions were compared between generators for the hot keys, and for 1 in 32 of the large job's keys.

## Open

The seven clusters took 898 core-hours.

1. The collapse of the reads when the brokers' machines are saturated, and the leaves' moves in it.
2. The target at full size has never run without a failure. With 56 and 110 relays and cheap clients it did, for 40 and 17 s, on two of the three clusters of small machines that tried it.
3. The leader's death at the target has not run on a cluster with spare capacity since the fix of the commit windows.
4. Power losses and the restart of all brokers were not repeated.
