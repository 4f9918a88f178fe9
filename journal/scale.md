# Runs at full scale

[docs/scale.md](../docs/scale.md) has the cluster and the current results, and [scale-0.4.0.md](scale-0.4.0.md) the latest series. The hosts are shared: within the first five-minute run, handoff p50
moved between 20 and 83 ms with no change of code or load. So latencies of separate runs rank nothing, and CPU time and bytes do.

## The first series

At the first release, handoff p50 and p99 were 42 and 549 ms in `jobs`, grouped. `zipf` had a p99 of 1.9 to 4.6 s and timeouts, `exchange` took 6.3 s, and twice the peak was not sustained.

Start-up, TLS handshakes, fan-out and the brokers were not the problem. The members are.

- **Garbage collection makes the tail.** A member collects every 11 to 15 s, and marks 11M objects for 0.4 to 3 s, depending on its
  host. In execution traces the leader's apply worker was busy 75% of the time, and 90% or more during marking, when the Raft loop also
  stopped idling. Each collection therefore builds a backlog of 0.2 to 3 s. It is worst just after a start, while the heap grows into
  untouched pages.
- **A follower's backlog delays its relays' token reads.** They leave only after 1.5 s. In `zipf` the members serve about 2M keys a
  second and are saturated. Relays then move between lagging members, and reads time out.
- **The leader allocates 330 MB/s.** Tree nodes are 39% of that, and five copies of each batch 38%.

### Changes

| Change | Evidence |
|---|---|
| A broker does not forward the retry of an open commit | See below. Afterwards, twice the peak rates built a backlog of seconds with no failure. The run that collapsed was not repeated |
| Relays prefer any member to the leader | In `jobs` the leader's output fell from 91 to 76 MB/s. In `zipf`, alternating, p99 was 4.6 and 3.6 s with it and 6.8 and 4.5 s without, and both had timeouts. No gain in latency is shown beyond the noise |
| Leaves filter announcements, which come every 100 ms | [fingerprint-filter.md](fingerprint-filter.md) |
| A shard reuses its batch buffer | Its growth was 17% of the leader's allocation. Not measured by itself |

### Congestion collapse

With `GOMAXPROCS=5` on the members, the leader fell 2 s behind, which is a client's first attempt timeout. Each retry was replicated
again, because deduplication happens at apply. The leader's input rose from 21 to 74 MB/s, completed commits fell from 40,000 to between 9,000
and 17,000 a second, and it stayed so to the end of the run: 740,000 calls failed.

Joining retries at the leader would still have cost its input. So a broker forwards a commit with a timeout of at least 15 s, and a retry
takes over that call. A closed link or a new leader fails the call, and the next retry is forwarded. A silent link to the leader now closes
after 2 s, so that such a retry waits no longer than before.

### Wrong guesses

- **Fewer processors would keep idle mark workers away from the network.** With 5 of 8, marking on the leader took up to 3.8 s and ran on
  assists. That is the run above.
- **A second run with `--reuse-keys` repeats the first.** It had the same schedule, found its cold keys in the relays' caches, and cut
  the members' reads from 500,000 to 130,000 a second. The schedule now depends on the store's version, and that run was discarded.
- **Links would carry 100 MB/s.** The leader sent 230 MB/s during the bulk load. Two followers still ended it 10M and 15M keys behind.

## The second series

With the tree off the Go heap, the members use 2.1 to 2.4 of their 8 cores at peak, and no backlog of apply was seen outside bursts. The network is now the limit.

| Change | Evidence by itself |
|---|---|
| [Hedged reads, and leaving a lagging follower](lagging-members.md) | None: the run without hedges was lost to a fault in the scripts. Reads resumed within 1.1 s of every fault |
| [No shared fetches of contended keys](read-path.md) | 11% fewer keys from the members in `zipf` |
| [Send windows](send-windows.md) | `exchange` on 32 machines: 4.8 s to 3.5 s; other jobs' p50 549 to 87 ms |
| [Coalesced writes](packet-rate.md) | Handoff p50 on 32 machines: 30 to 40 ms, down to 23 to 29 ms |

- **A handoff takes the least number of round trips,** five when spread: 17.8 ms when idle. At peak each takes two to three times as long. A broker's machine then passes 24,000 packets a second through its tunnel, and the leader 39,000.
- **The miss path is cheap.** A follower spent 0.9 cores on 450,000 keys/s in `zipf`, nearly all in the tree's cache misses, and a relay 0.3 cores on 31,000. Neither was changed further.
- **The barrier of `exchange` was never slow.** The release now follows the last commit by 0.3 s. The earlier seconds were stragglers: in the one exchange that was sampled, a single machine's commits.

### Wrong guesses and mistakes

- **The members' CPU saturates in `zipf`.** With the first two changes above and 5M keys, four followers served it with 2.6 to 3.1 cores each.
- **Coalescing would carry over to full scale.** Grouped p50 there was 42 ms in one run and 27 to 44 ms by machine in another, no better than the first release's median. The hosts' noise is as large as the gain.
- **A faster move to another member would fix the cut-off minority.** Reads recovered, but the longest handoff rose from 1.9 to 4.0 s, and a plain handover of leadership caused 4.6 s. Two causes are possible, and were not
  separated. The new leader kept its relays' reads for up to 8 s, which is now fixed. And a send window does not grow while the latency is high, even if other traffic causes that latency: at 200 ms, 64 least windows carry only the peak rate.
- **The bulk load would take 130 s again.** A limit of 260 s in the scripts killed it at 48.1M keys; the leader sent 147 MB/s, against 230 MB/s before. The killed generators' arrivals stayed in their barrier, and put the next two runs out of step. A first run of `zipf` was lost to another limit of the scripts.
- **250 machines could be had at the end.** A cluster of 255 failed to start, and the power-loss test was planned for the same cluster.

## A leader test that hit a follower

A run on 37 machines was to measure `0b5a89b`: transfer leadership to one member at peak, then partition that member and cut its power. The transfer was refused, because the member was behind.
The faults were scheduled by member, not by role, so they hit a follower. No time remained for a second run, or for another attempt at 250 machines. [The figures](#a-follower-loses-power) are below.

- **The first 10 s were the worst,** with a longest handoff of 7.8 s and no election. The warm-up was only 4 s and the refused transfer fell in that interval; the two causes were not separated.
- **Latency rose while the follower was down or recovering:** handoff p50 went from 74 to 262 ms, nearly all of it in commits. It was not profiled. Two of the three other followers had 0.4 and 1.0 cores of steal time.
- **Next time,** warm up for longer, transfer without naming a member, and select the member to fail by its role at that moment.

## The third series

[scale-0.3.0.md](scale-0.3.0.md) has its results. Against 0.2.0, on other hosts:

| | 0.2.0 | Now | Main change |
|---|---|---|---|
| Handoff p50, spread | 44 ms | 33 ms, and 50 in one run | [The relays' write interval](packet-rate.md#choice) |
| Handoff p99 of five minutes, spread | 89 ms | 225 ms, twice | See below |
| Handoff p50 and p99, grouped | 42, 88 ms | 22, 47 ms | The write interval |
| Bulk load | 48.1M keys in 260 s | 50M in 102 s | [Copies of batches](batch-copies.md) |
| `exchange`, grouped and spread | 5.5, 9.7 s | 2.8, 5.0 s | Those, and [exchange.md](exchange.md) |
| Longest handoff after `member transfer-leader` | 4.6 s | 0.19 s | [leader-change.md](leader-change.md) |

**The five-minute p99 is worse than that of 0.2.0, and a regression is not excluded.** Shorter runs had 68 to 80 ms.

- **In the first run, two followers lagged for four minutes.** Each received 13 to 20 MB/s while the log grew by 17, and less whenever the leader's steal time rose. The other two followers then served all
  relays, at 22,000 packets a second, and were also the majority. The pace of catch-up should not fall below 68 MB/s in that state, so the likelier limit is the leader's starved tunnel. Neither the pace nor the sockets were sampled.
- **In the second run, commits were slow for 40 s.** No samples of that interval were kept.
- **`exchange` then found [a stall of TCP](segment-size.md).** Whether it also affected the members' links in the two runs is not known.

### Wrong guesses and mistakes

- **Short runs would predict the five minutes.** All tuning used intervals of 4 s, and never saw a follower lag for long.
- **The failed `exchange` was a result of the lagging followers.** It passed on a fresh store, and failed again with all followers current. Only sampling the sockets explained it.
- **The second five-minute run was started without sampling** of the members' lag, which was the open question of the first.

## Open after the third series

1. Explain the two slow periods, with the members' lag, pace and sockets sampled. Alternate with 0.2.0 on one cluster.
2. Route steady commits through the followers while the leader's output is the limit. `--commits-via-parent` halved that output, at the same latency, in 30 s at full scale.
3. A relay takes the route of bursts at 96 open commits, which a latency of 150 ms reaches at peak without any burst. That adds a round trip on a long link.
4. `exchange` still misses goals: see [exchange.md](exchange.md#open).
5. A member holds two trees while it installs a checkpoint.

## Results of release 0.2.0

Measurements with 4,000 broker processes on real machines, at commit `7cf03e3` unless stated. Each figure is from one run, and is measured unless it
says otherwise. [benchmarks.md](../docs/benchmarks.md) defines the workloads.

**The store carries the peak rates, and twice those, with no wrong answer. It misses its latency goals on this hardware,** where the network's
round trip grows with load: the leader's went from 3 to about 11 ms in [a smaller run](packet-rate.md).

| What | Goal | Result | Met |
|---|---|---|---|
| `jobs` at peak for five minutes | No violation or failure | None in 631M checked answers | yes |
| Its handoff p99 | 40 ms, and twice the idle p99 of 33 ms | 89 ms | **no** |
| Its handoff p50 | 25 ms: 1.5 times five round trips and a sync | 44 ms; 18 ms when idle | **no** |
| `zipf` at peak | p99 80 ms, no failure | p99 143 ms, no failure | **no** |
| `zipf` with two learners | The same | p99 2.3 s, 4,119 failures | **no** |
| `exchange`, 200,000 ranks | 3 s; other jobs' p99 100 ms | 5.5 s; 545 ms. Spread: 9.7 s; 664 ms | **no** |
| 4,000 brokers start at once | All serve in 10 s | 0.7 s | yes |
| Relay's machine fails at peak | Reads resume in 1 s | Longest read 0.76 s | yes |
| Leader fails at peak | Commits resume in 1 s | New leader after 0.8 s at most; longest commit 1.3 s | **no** |
| Leader and a follower cut off at peak | Commits resume in 1 s | New leader after 0.8 s at most; longest commit 4.1 s | **no** |
| Miss storm | At most 1.2 fetches a relay | 1.04 | yes |
| Brokers restart under 11,700 sessions | No older read | None | yes |
| Twice the peak rates | Sustained | Sustained for 10 s, p99 144 ms, no failure | yes |

### Method

| | |
|---|---|
| Machines | Virtual, 8 vCPUs and 32 GiB: 5 for members, 2 for learners, and 64 with 62 or 63 brokers and one generator each |
| Noise | Hosts are shared. Steal time was 0 to 2 cores on a member, and up to 4 on a broker's machine. Before the runs, leadership was moved from a member with 1.2 cores of it to one with 0.2 |
| Network | Tunnels with a round trip of 2 to 3 ms when idle. They take 0.5 to 0.7 cores of a busy machine |
| Load | `--scale full`: 250,000 connections, 40,000 commits/s, 2M reads/s |
| Keys | **48.1M, not 50M:** the bulk load was stopped after 260 s. Cold and Zipf keys were drawn from the first 42M |
| Spread topology | No groups: each machine's brokers are under 62 different relays on 62 machines. Handoffs cross relays, and nearly every hop crosses the network. Used unless stated |
| Grouped topology | One `[[brokers]]` group for each machine, so a relay's children are local, and both ends of a handoff share it |

```sh
rootcast-bench run --workload soak --scale full --duration 5m --reuse-keys --keys 42000000 --brokers 4000 \
    --endpoints '/run/rootcast/*[0-9].sock' --generator-count 64 --generator-index "$INDEX" --output "result-$INDEX.bin"
rootcast-bench merge --json result-*.bin
```

`soak` is `jobs`, reported every 10 s. Both ends of a handoff are on one machine, which times it; passing the token takes no time.
Generator lateness p99 was 2 to 5 ms at peak, and 30 to 45 ms in `exchange` and in the run with learners.

### Latency

Handoffs, in milliseconds. None of these runs had a violation.

| Workload | Time | p50 | p99 | p99.9 | Longest | Failures |
|---|---|---|---|---|---|---|
| Idle: 400 commits/s | 12 s | 17.8 | 33 | 54 | 63 | 0 |
| `jobs` | 300 s | 44 | 89 | 123 | 313 | 0 |
| Its best and worst 10 s by p99 | | 43, 42 | 78, 152 | 95, 193 | 125, 225 | 0 |
| `jobs`, an earlier run | 12 s | 49 | 102 | 151 | 379 | 0 |
| `jobs`, grouped | 12 s | 42 | 88 | 111 | 179 | 0 |
| `zipf` | 10 s | 64 | 143 | 307 | 3,572 | 0 |
| `zipf` with two learners | 10 s | 72 | 2,294 | 7,602 | failed | 4,119 |
| `jobs` during `exchange`, grouped | 3 exchanges | 68 | 545 | 954 | 1,622 | 0 |
| `jobs` during `exchange` | 3 exchanges | 63 | 664 | 1,253 | 8,159 | 0 |

The five minutes had 23 checkpoints and no election. Reads took 5.5 ms at p50 and 34 ms at p99. One more run of `jobs`, just after the bulk load and on the first leader, had a
p99 of about 370 ms. It was discarded, because it drew from all 50M keys and reported absent ones as violations.

Learners cut each follower's output in `zipf` from 83 to 53 MB/s, and raised the leader's from 72 to 101 MB/s. The cause of that run's timeouts was not found; one broker's machine
had 3.7 cores of steal time. Adding both took 159 s.

| Median exchange | Published | Released | Read | Deleted | Slowest exchange |
|---|---|---|---|---|---|
| Grouped | 2.1 s | 2.4 s | 5.4 s | 5.5 s | 5.8 s |
| Spread | 2.8 s | 3.3 s | 9.6 s | 9.7 s | 11.7 s |

### Faults at peak

One run of 90 s, with no failed request and no violation in 204M checked answers. A lost write would be a violation if a later
read covered it. Figures are for the 10 s in which the fault began.

| Fault | Longest handoff | p99.9 | p99 of the next 10 s |
|---|---|---|---|
| A machine with one relay is cut off silently | 0.74 s | 436 ms | 158 ms |
| The leader and one follower are cut off from all others for 5 s | 4.0 s | 3,228 ms | 1,114 ms |
| `member transfer-leader`, 15 s after their return | 4.6 s | 3,260 ms | 2,261 ms |
| The leader is cut off silently, and then loses power | 1.2 s | 1,044 ms | 112 ms |

After two of the three changes of leader, commits resumed at less than the offered rate for some seconds. Commit `0b5a89b` moves a new leader's relays away at once; its effect is
not measured. The members' disks kept unsynced writes, so **this run does not test fsync**.

#### A follower loses power

One run of 60 s at peak, at commit `0b5a89b`, on a smaller cluster: 5 members, 4,000 spread brokers on 32 machines, and 2M keys. The power loss dropped the follower's unsynced writes, and
its witness was removed. No request failed, and 132M checked answers had no violation. The leader and three followers stayed up, so this does not show that a commit survives on synced data alone.

| Seconds | Event | Handoff p50, ms | p99, ms | p99.9, ms | Longest, s |
|---|---|---|---|---|---|
| 0 to 10 | `member transfer-leader` to that follower is refused after 4.8 s: it is behind | 389 | 2,343 | 4,719 | 7.8 |
| 10 to 20 | None | 79 | 307 | 733 | 1.2 |
| 20 to 30 | The follower is partitioned, and loses power 3 s later | 74 | 281 | 643 | 1.0 |
| 30 to 40 | The partition ends, and the follower restarts | 179 | 459 | 844 | 1.5 |
| 40 to 50 | It has replayed its log, 8.6 s after its start. Its recovery forces an election, which the same leader wins | 227 | 524 | 901 | 1.9 |
| 50 to 60 | It catches up | 262 | 1,171 | 2,056 | 3.5 |

**The follower had not recovered when the cluster was stopped,** 30 s after its restart: it was 710,000 versions behind. The other four members had one root hash.

A broker's machine had 5.4 of its 8 cores busy (the host measured a median of 88% over all machines), and generator lateness p99 was 45 ms. These latencies are therefore not comparable with those above. Idle handoffs
took 15 ms at p50 and 27 ms at p99, over 4 s.

### Lag, restarts and storms

One run of `jobs` at peak, grouped, had all of these at once, on different machines, with no failure or violation.

| Machines | Condition | Handoff p50, ms | p99, ms | Longest, s |
|---|---|---|---|---|
| 51 | None | 27 to 44 | 55 to 145 | 0.18 |
| 4 | `--announce-delay 50ms` | 29 to 32 | 62 to 75 | 0.18 |
| 4 | `--link-delay 50ms`, which a handoff meets four times | 229 to 239 | 264 to 299 | 0.37 |
| 1 | Relay stopped for 5 s | 32 | 696 | 4.9 |
| 3 | All brokers killed, and restarted at least 1 s later with `--link-delay 50ms` | 227 to 235 | 4,227 to 5,210 | 5.8 |

Leaves stayed at 29 MiB behind the delayed link, and grew from 49 to 52 MiB under the stopped relay. The restarted brokers of one sampled machine served 0.8 s after
their start. The length of their outage was not recorded.

In `storm`, grouped, one reader needs 219 fetches from the members for each round. All 4,000 brokers, under 64 relays, needed 14,600. The learners were being added meanwhile,
and one follower fell so far behind that it was sent a whole checkpoint. That took about two minutes, and its resident size reached 17.7 GiB.

### Cost

`jobs`, grouped, for 8 to 12 s, except in the spread row. Cores are those of the store's processes, without the generators and tunnels.

| Brokers | Commits/s | Reads/s | Member cores | Broker cores | Handoff p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 250* | 2,500 | 125,000 | | 5.4 | 18 | 46 |
| 1,000* | 10,000 | 500,000 | | 24 | 26 | 49 |
| 4,000 | 10,000 | 500,000 | 8.2 | 52 | 19 | 42 |
| 4,000 | 20,000 | 1M | 9.4 | 79 | 26 | 54 |
| 4,000 | 40,000 | 2M | 10.5 | 112 | 42 | 88 |
| 4,000, spread, 300 s | 40,000 | 2M | 11.1 | 101 | 44 | 89 |
| 4,000 | 80,000 | 4M | 15.6 | 169 | 69 | 144 |
| 10,000* | 10,000 | 500,000 | | 58 | 37 | 122 |

\* The leader was sending three checkpoints, which raised the latency and the members' CPU time.

No measured load meets the p99 goal of 40 ms; a quarter of the peak rates is nearest. The 10,000 brokers all served 1.2 s after their start. `rootcast status --brokers` took
0.16 s for 4,000 brokers and 0.17 s for 10,000.

In the five minutes a leaf used 2% of a core and at most 53 MiB, a relay 0.4 cores and 435 MiB, and a member 10.6 GiB. The leader sent 76 MB/s, and each follower 30 MB/s.
