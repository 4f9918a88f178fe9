# Runs at full scale for 0.4.0

[The last section](#the-releases-figures) has the method, and the results of [the final runs](#the-final-runs).
Latencies are handoff p50 and p99, in milliseconds.

## The first cluster

3M keys, 30 s of `jobs` for each build in turn, then `exchange`. Steal time was about 17%.

| Build | `jobs` | Failures | `exchange` |
|---|---|---|---|
| 0.3.0 | 35, 1,729 | 55,833 | Timed out |
| The new flow control | 29, 155 | 0 | 8.6 s |
| With [the changes to wide reads](exchange.md#the-reads-for-040) | 21, 145 | 0 | 5.3 s |
| That, with a relay's hold cut to 50 µs | 23, 163 | 0 | |

- **The hold is not the limit.** Removing it gained nothing.
- **The hosts set much of the tail.** In the third run, the quietest quarter of the machines had 18 and 50. The worst quarter, with 38% steal time, had 31 and 114.
  A leaf can leave a slow parent, but a client cannot leave its own machine.
- The leader spent 5.6 ms on a commit: 0.7 in its queue, 4.0 in replication and 1.3 in apply.

## The second cluster

Commit `a5ae636`, 50M keys. Five minutes of `jobs` for each build, once, the new one first.

| Build | Idle | `jobs` | p99 of 10 s intervals | Read p99 | Failures |
|---|---|---|---|---|---|
| 0.4.0 | 13, 34 | 26, 90 | 48 to 160 | 28 | 0 |
| 0.3.0 | 16, 48 | 29, 154 | 72 to 369 | 55 | 0 |

The worst machine's steal time was similar in both. The hosts drift, so one pair is weak evidence.

Intervals of the new build with a p99 above 100 ms:

| Seconds | p99 | What the timeline shows |
|---|---|---|
| 10 to 20 | 100 | The end of the warm-up. Lateness p99 8 ms |
| 100 to 120 | 125 to 143 | Commit p50 rose from 18 to 24 ms. The leader had 2 of its 8 cores stolen, and its replication and apply stages took 1.6 times as long |
| 120 to 160 | 129 to 160 | The worst machine's steal time was 66 to 69%. Lateness p99 rose from 5 to 14 to 21 ms, and read p99 doubled. Commit p50 did not rise |
| 220 to 240 | 104 to 135 | Only commits were slow. The leader changed twice, and [each change cost 0.9 s](slow-leader.md) |

Brokers moved 11,000 times in that run. Its other results follow.

### Latency

In milliseconds.

| Workload | Time | Handoff p50 | p99 | Commit p50, p99 | Read p50, p99 | Lateness p99 |
|---|---|---|---|---|---|---|
| Idle: 400 commits/s | 15 s | 13 | 34 | 8.4, 27 | 4.2, 19 | 3 |
| `jobs` at a quarter of the peak | 15 s | 19 | 49 | 15, 56 | 3.6, 19 | 3 |
| `jobs` at peak | 300 s | 26 | 90 | 19, 66 | 3.6, 28 | 5 |
| `jobs` at twice the peak | 15 s | 40 | 110 | 25, 73 | 8.3, 52 | 11 |
| `zipf` at peak | 20 s | 32 | 70 | 21, 46 | 10, 37 | 4 |
| `cold`, the first 5 s | 5 s | 33 | 246 | | | |

The tail at peak depends on the host of the client. Three quarters of the machines had 3 to 9% steal time and a p99 of 62 to 65 ms. The others had 21% and 91 ms.
In the slowest 40 s, the generators' own lateness p99 was 14 to 21 ms.

### Exchange

Medians of three exchanges, beside `jobs` at peak. All ranks had published after 1.9 s, the barrier was released after 2.3 s, and the reads ended after 4.0 s.
The slowest exchange took 5.1 s. The roofline of the reads is 1.2 s ([journal/exchange.md](exchange.md)).

### Faults at peak

One run of 230 s had these faults in turn. No request failed, 495M checked answers had no violation, and the longest commit took 1.24 s.
Figures are the handoff p99 of single seconds, in milliseconds: the median of the 10 s before the fault, the maximum of its first 4 s, and the median of the next 11 s.

| Fault | Before | Onset | Afterwards |
|---|---|---|---|
| 20 ms more delay at the machine of a relay with 105 children, its own clients included | 47 | 152 | 58 |
| The same at the follower with the most relays | 51 | 84 | 60 |
| The same at the leader, which handed over after 0.8 s | 52 | 901 | 52 |
| Two followers are cut off | 59 | 270 | 60 |
| The leader is killed without closing its connections | 70 | 770 | 76 |

### Other slowdowns

On 20 machines with five members, at 5,000 commits/s, with the same method: before and afterwards. The hosts' own noise moved the p99 between 30 and 80 ms. No request failed.

| Slowdown | Relay | Follower | Leader | Leader's onset |
|---|---|---|---|---|
| 20 ms more delay | 45, 28 | 78, 80 | 65, 56 | 117 |
| Stopped for 30 ms in every 40 | 40, 40 | 42, 34 | 56, 52 | 80 |
| Link capped at 90% of its rate | 39, 36 | 39, 34 | 50, 68 | 836 |
| 2% of packets lost | 45, 29 | 41, 52 | 72, 84 | 270 |
| Slow disk | | 39, 42 | 68, 72 | |
| 20 ms more delay at two followers | | 31, 40 | | |

### Cost

At peak, without the generators and tunnels, the members use 8.9 cores and the brokers 73. A member had at most 11.3 GiB of memory, a relay 302 MiB and a leaf 48 MiB.

## The final runs

Five minutes of `jobs` each, in this order, every one on a newly loaded store. The provider reclaimed 11 machines of the third cluster after its third run, so the last three runs had a fourth cluster.
Results of reclaimed machines are missing.

| Cluster | Build | Generators | Handoff | Forwarding only | Lateness p99 | Failures | Worst member's steal | What the timeline shows |
|---|---|---|---|---|---|---|---|---|
| 3 | 0.3.0 | 64 | 33, 281 | 24, 150 | 6 | 121,422 | 31% | |
| 3 | e61866b | 64 | 31, 260 | Did not start | 40 | 0 | 5% | Six clients' machines had 31 to 47% steal time. The p99 of each interval follows the lateness, from 113 at 5 ms to 500 at 96 ms |
| 3 | 0.3.0 | 54 | 89, 440 | 26, 105 | 2 | 93 | 20%, of four members | |
| 4 | 79519df | 64 | 34, 89 | 27, 99 | 3 | 0 | 32% | Below |
| 4 | 0.3.0 | 63 | 41, 782 | 34, 251 | 25 | 62,792 | 40% | |
| 4 | 79519df | 63 | 31, 96 | 25, 123 | 4 | 0 | 19% | Each interval above 110 had a lateness p99 of 6 to 56 ms, against 2 to 5 in the others |

In the fourth run, two of the first three intervals had 109 to 135, with a lateness of 6 to 14 ms. At 70 and 90 s they had 104 and 113, and commits waited twice as long as usual in the relays' queues; the cause was not found.
From 230 s, the syncs and the apply stage of three members took two to three times as long. Leadership moved three times, and two intervals had 117 and 176.
No interval of any run reached 40: the best had 54.

| Other runs | Commit |
|---|---|
| Faults at peak, and an exchange of 7.6 s, on cluster 3. Its median machine finished after 5.1 s, and the slowest after 7.3 s | e61866b |
| Other loads, the exchange, `zipf`, `lag`, `cold`, `storm` and `restart`, on cluster 4 | 79519df |
| Slowdowns and `noisy` on 20 machines | The parent choice of e61866b, without its last changes to value pages |
| The second `noisy` on 20 machines | 79519df |
| One hour on 13 machines | e61866b |
| An MTU of 1,500 bytes, the power loss of all members, and 250 machines | 6d84757 |

- **250 machines were too small for the peak.** A relay shared 2 vCPUs with 40 leaves, a generator and a tunnel. It sent 36,000 segments a second, and a machine of `full` needs 3 cores for 45,000.
  A relay's commits took 80 to 140 ms while the leader took 6. Idle time was not recorded, so the lack of CPU time is an inference. Brokers also moved 30,000 times, under the earlier rule.
- **The hour's checked answers were lost:** its result files exceeded the limit of the transfer. The members' logs and the samples of memory were kept.
- A second exchange and a second `zipf` on cluster 4 did not start, because another machine had been reclaimed.

## The release's figures

These were docs/scale.md until 0.9.0: 4,032 broker processes on 69 shared virtual machines, over 50M keys.
A figure without a range is from one run.

**The store carries twice the peak rates, and the peak through each fault below, with no failed request and no wrong answer.
On this hardware it met its handoff goals at a quarter of the peak, in a run of 10 s.** At peak, processes that only forward requests along the same path miss them too.

| What | Goal | Result | Met |
|---|---|---|---|
| `jobs` at peak for five minutes, three times | No violation or failure | None in 1,900M checked answers | Yes |
| Its handoff p99 | 40 ms | 96 ms (89 to 260) | **No** |
| Its handoff p50 | 20 ms: 1.5 times the idle p50 | 31 ms (31 to 34) | **No** |
| `zipf` at peak | p50 40 ms, p99 80 ms | 45 and 185 ms | **No** |
| One slow relay, follower or leader, after the onset | 1.5 times the healthy p99 | At most 1.3 times on the quiet machines; 2.3 times over all | On the quiet machines |
| The onset of 20 ms of delay at the leader | 120 ms more | 129 ms more | **No** |
| `cold`, after 5 s | No failure, and twice the steady p99 | No failure; 1.1 times | Yes |
| `exchange`, 200,000 ranks, after five minutes of `jobs` | 3 s | 4.8 s, and 7.6 s on another cluster | **No** |
| Other jobs' handoff p99 meanwhile | 100 ms | 377 and 475 ms | **No** |
| The leader's machine stops at peak | Commits resume in 1 s, and none is lost | 0.6 s; none lost | Yes |
| Cores of the brokers at peak | No more than release 0.3.0, and later 50 | 82 (81 to 82); 0.3.0 takes 81 to 83 | The first |

### Method

| | |
|---|---|
| Machines | Virtual, 8 vCPUs and 32 GiB: 5 for members, and 64 with one relay, 62 leaves and one generator each. No machine or leader was selected |
| Noise | Hosts are shared, and their processors differ. Steal time was 4 to 9% on average, and 22 to 53% on the worst machine of a run |
| Network | Tunnels that use the machines' cores. A round trip is about 3 ms, and [grows](packet-rate.md#the-cost-of-a-round-trip) with the packet rate |
| Load | `--scale full`: 250,000 connections, 40,000 commits/s, 2M reads/s |
| Topology | Spread: each machine's leaves are under relays on other machines, so nearly every hop crosses the network |
| Checks | Each generator checks its own answers. The merged summaries do not check one generator's reads against another's writes |

Both ends of a handoff are on one machine, which times it. Latencies include the generator's lateness. The *quiet* machines of a run are the three quarters with the least steal time.

### Latency

In milliseconds. Three runs of five minutes alternated with release 0.3.0. The figures are their median and range.

| `jobs` at peak | Handoff p50 | p99 | p99 of the quiet machines | Lateness p99 | Failed calls |
|---|---|---|---|---|---|
| Rootcast | 31 (31 to 34) | 96 (89 to 260) | 81 (69 to 84) | 4 (3 to 40) | 0 |
| Forwarding only, beside two of those runs | 25, 27 | 99, 123 | 95, 96 | | |
| Release 0.3.0 | 41 (33 to 89) | 440 (281 to 782) | 252 and 668, in two runs | 6 (2 to 25) | 93 to 121,422 |

The hosts and their network account for about 25 ms of the median, and the store for about 7: a relay's wait for its next write to the leader, the sync and the apply stage.
The tail follows the hosts, although followers also have stalls of 64 to 128 ms whose cause is unknown. Forwarding is no lower bound, because it picks its machines at random while the store leaves slow ones. A client cannot leave its own machine, which caused the p99 of 260 ms.

| Load | Time | Handoff p50 | p99 | Commit p50, p99 | Read p50, p99 | Lateness p99 |
|---|---|---|---|---|---|---|
| Idle: 400 commits/s | 10 s | 13 | 20 | 8.5, 18 | 5.1, 10 | 1 |
| A tenth of the peak | 10 s | 16 | 27 | 10, 29 | 5.3, 13 | 1 |
| A quarter of the peak | 10 s | 19 | 31 | 13, 49 | 5.5, 13 | 1 |
| Twice the peak | 15 s | 60 | 155 | 34, 80 | 13, 63 | 5 |
| `zipf` at peak | 20 s | 45 | 185; quiet machines 86 | 26, 108 | 19, 110 | 13 |

### Exchange

Medians of three exchanges, beside `jobs` at peak. All ranks had published after 1.8 s, the barrier was released after 2.3 s, and the reads ended after 4.7 s.
The leader's link, the apply stage and the relays' send windows bound the publishing. The reads take 2.4 s, against a [calculated](exchange.md) 1.2 s at 200 MB/s for each follower.
Each machine also stands in for 63 nodes, and its generator starts requests up to 51 ms late at p99.

### Faults at peak

One run of 320 s had these faults in turn. No request failed, and 660M checked answers had no violation. During the last three faults, 384,000 further writes were acknowledged, and all were present afterwards.
Figures are the quiet machines' handoff p99 in single seconds, in milliseconds: the median of the 8 s before the fault, the maximum of its first 4 s, and the median of the next 9 s.

| Fault | Before | Onset | Afterwards |
|---|---|---|---|
| A relay has 20 ms more delay | 51 | 100 | 50 |
| A relay is stopped for 30 ms in every 40 | 51 | 184 | 58 |
| A follower has 20 ms more delay | 63 | 96 | 48 |
| A follower's link is capped at 90% of its rate | 47 | 125 | 56 |
| The leader has 20 ms more delay | 55 | 184 | 46 |
| The leader is stopped for 30 ms in every 40 | 48 | 201 | 52 |
| The leader's link is capped at 90% of its rate | 45 | 209 | 60 |
| Two followers are cut off | 43 | 270 | 54 |
| A relay's machine dies without closing its connections | 50 | 184 | 54 |
| The leader's machine does, and loses its witness | 60 | 672 | 50 |

Over all other machines, the rows of the slow relay are 225, 868, 418 and 55, 184, 125, and that of the two followers is 46, 270, 125. The remaining rows are similar in both.

The leader that died had recovered 40 s after its restart. Its unsynced writes survived, unlike those in the power loss [below](#other-clusters).

| Workload | Result, with no failure or violation |
|---|---|
| `cold` | Handoff p99 was 602 ms in the first 5 s, 152 ms in the next 10 s, and then 132 ms |
| `lag`, 50 ms of announcement delay | The quiet machines' p50 and p99 were 34 and 72 ms |
| `lag`, 50 ms of delay on each of four hops | p50 243 ms, p99 619 ms |
| `storm` | The members sent 0.97 copies for each relay. A round took 3.5 s, in which each machine received 63 copies of 4 MiB |
| `restart` | The brokers of 19,500 sessions were killed or paused, and no read was older than its token |

### Other clusters

Most of these runs are of earlier builds of release 0.4.0.

**20 machines, with five members, at 5,000 commits/s.** Handoff p99 in milliseconds before a slowdown, at its onset and afterwards, without the sessions of a slowed relay. No request failed.

| Slowdown | Relay | Follower | Leader |
|---|---|---|---|
| 20 ms more delay | 38, 54, 22 | 38, 58, 42 | 27, 76, 29 |
| Stopped for 30 ms in every 40 | 41, 62, 34 | 40, 60, 46 | 29, 92, 22 |
| Link capped at 90% of its rate | 32, 152, 29 | 30, 46, 38 | 23, 143, 25 |
| 2% of packets lost | 25, 40, 22 | 51, 92, 50 | 36, 168, 28 |
| Slow disk | | 26, 84, 22 | 50, 38, 34 |
| 20 ms more delay at two followers | | 28, 54, 28 | |

`noisy` ran on two such clusters. The second had noisier hosts, with a p99 of 63 ms for `jobs` alone against 27 ms, which lowers its ratios. Bold figures miss their goal.

| Beside | Other jobs' handoffs, times their own | Goal | Share of its rate that the heavy user keeps | Goal |
|---|---|---|---|---|
| 16 MiB values | p99 2.6, 1.5 | 3 | 68%, **38%** | 50% |
| Scans | p99 1.2, 0.6 | 3 | 50%, **37%** | 50% |
| A storm | p99 **3.7**, 1.4 | 3 | 53%, **38%** | 50% |
| The largest commits | p50 1.4, 0.8; p99 12, 9 | 2 at p50 | 11%, 8% | |

**20 machines with an MTU of 1,500 bytes,** at the same rate. Two runs had a handoff p50 of 19 and 26 ms, and a p99 of 41 and 56 ms.
All five members then lost power at once, with their unsynced writes and their witnesses. Commits resumed 3 s after the restart, and all 22,611 recorded writes were present.

**10,100 brokers on 250 machines** of 2 vCPUs, with a fan-out of 100 and 3M keys. Handoff p50 and p99 were 20 and 80 ms when idle, and 31 and 85 ms at a quarter of the peak, with no failure.
**The peak overloaded them:** the rates held, but p50 was 516 ms and 68,532 calls timed out, three quarters of them in the warm-up. No answer was wrong. The relays' machines were probably out of CPU time.

#### One hour

`soak` ran for an hour on 13 machines, at 5,000 commits/s over 2M keys. Its latencies and checked answers were not kept.
A member's memory grew from 1,008 MiB after 7 minutes to 1,159 MiB, and its disk from 0.8 to 1.0 GiB. Leaves stayed at 103 MiB, and relays at about 250 MiB.
Leadership moved five times in the first 43 minutes, besides one failover. The first two of those leaders had 13% and 30% steal time.

### Cost

At peak, without the generators and tunnels, the members use 10 cores and the brokers 82. A member had at most 11.3 GiB of memory, a relay 300 MiB and a leaf 50 MiB.

### Not measured

- Loads between a quarter of the peak and the peak, and 10,000 brokers at peak on machines with enough cores.
- Dedicated hosts, a topology grouped by rack, and one machine for each broker.
