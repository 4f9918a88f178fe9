# Runs at full scale for 0.4.0

[docs/scale.md](../docs/scale.md) has the method, and the results of [the final runs](#the-final-runs).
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
