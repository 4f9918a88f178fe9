# Release 0.4.0 on one machine

[docs/performance.md](../docs/performance.md) has the figures of e61866b, alternated with 2220273 (0.3.0) and etcd, on three fresh virtual machines.

## The package restructuring

14b52bc (before) alternated with 1115bc5 (after), three runs each, each with its own generator. The commands are the first of
"Handoff latency" and the first of "Peak throughput". Steal time was under 0.2% in every run, and no run had a failed call or a violation.

| | Before | After | Change of the median |
|---|---|---|---|
| `jobs`: handoff p50, ms | 2.90 (2.83 to 2.90) | 2.98 (2.85 to 2.99) | +3% |
| `jobs`: handoff p99, ms | 5.66 (5.57 to 8.16) | 5.95 (5.86 to 6.14) | +5% |
| `jobs`: cores | 8.67 (8.67 to 9.25) | 8.61 (8.56 to 8.78) | -1% |
| Commits/s, thousands | 480 (452 to 491) | 479 (471 to 480) | 0% |
| Token reads, M keys/s | 11.36 (11.20 to 11.36) | 11.16 (11.13 to 11.19) | -2% |
| Latest reads, M keys/s | 6.56 (6.52 to 6.68) | 6.69 (6.61 to 6.71) | +2% |
| CPU s for a million cached reads | 0.38 (0.36 to 0.40) | 0.38 (0.36 to 0.42) | 0% |

All ranges overlap, except those of token reads, which are 0.1% apart. Three runs cannot distinguish that 2% from noise.

## Single runs behind the wide ranges

| Handoff p99 over 50M keys, ms (steal time) | Run 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `jobs` | 31 (4.1%) | 18 (2.0%) | 16 (2.8%) | 15 (0.3%) | 15 (0.1%) |
| `zipf` | 100 (5.9%) | 133 (5.3%) | 18 (0.4%) | 229 (0.3%) | 23 (0.3%) |

- Runs 4 and 5 were added, on another machine, because of the steal time. The 229 ms is unexplained: that run had a checkpoint, as did the run with 18 ms,
  and a generator lateness of 12 ms at p99. All five runs of `jobs` are above the earlier build's single 12.4 ms. The two builds were not alternated.
- At `local` with 40,000 commits/s, one run had a p99 of 57 ms without steal time. The earlier build had 16 to 69 ms.
- Beside the largest commits, other jobs' p50 was 1.2, 2.1 and 3.0 times their own, with 0%, 1.3% (12% in the worst second) and 15% of steal time.
  One run of 6d84757, with 11%, had 3.2 times, and its p99 was still 72 ms 7 s after the last commit.
- The first `degraded` run had 78% of steal time in its healthy phase, whose p99 was infinite. The run had 264,071 failed calls, the first with
  "the commit group has no leader". The next 2 s had a p99 of 57 ms. The logs were not kept, so steal time is the presumed cause.
  The cap of a link derives from the previous phase only, so the later phases are valid.
- The hedges' share is of one healthy phase of 25 s, with metrics enabled on all leaves: 4,191 hedges for 563,955 commits and read misses
  at the leaves, and 1,808 for 577,659 at the relays. The other healthy phases record only the relays' changes of parent.

## Tail latency over 50M keys

Six runs of 1115bc5 on one fresh virtual machine, with `/proc/stat` and `/proc/vmstat` sampled every 0.1 s. None had a failed call, a violation or an election.
The p99 of 229 ms did not recur. The findings are correlations within runs: no run had checkpoints disabled. No code changed.

```sh
GODEBUG=gctrace=1 rootcast-bench run --workload zipf --scale dense --warmup 5s --duration 15s --json --timeline-nodes --directory DIR
```

Seconds count from the start of the warm-up. Only every second row of run 4, and every third of run 5, was kept. A sync time is the median member's mean in one second.

| Run | Handoff p50 / p99, ms | Steal time of a second | Seconds with slow syncs | Worst measured second | Its p99 of handoff / commit / read / lateness, ms | Its steal time; sync, ms |
|---|---|---|---|---|---|---|
| 1: `zipf` | 9.0 / 25 | 0 to 5% | 6 to the end | 19 | 46 / 40 / 8 / 2 | 5%; 2.9 |
| 2: `zipf` | 8.8 / 57 | 1 to 15% | 8 | 8 | 143 / 143 / 121 / 88 | 15%; 1.9 |
| 3: `zipf` | 7.4 / 15 | 0 to 1% | 6 to the end | 17 | 40 / 36 / 5 / 1 | 0%; 1.6 |
| 4: `jobs`, 36 s | 8.0 / 30 | 1 to 14% | 6 to 20 | 16 | 125 / 121 / 7 / 2 | 9%; 2.9 |
| 5: `zipf`, 56 s | 6.3 / 29 | 0 to 4% | 30 to 36 | 33 | 109 / 104 / 8 / 2 | 0%; 2.6 |
| 6: `zipf` | 5.3 / 15 | 0 to 3% | None | 18 | 26 / 22 / 6 / 2 | 1%; 0.8 |

| Candidate | Evidence | Conclusion |
|---|---|---|
| Checkpoints | Those that ended within 6 s of the load's end wrote only 1.3 to 1.9 GiB each. In run 5 one member finished the next, of 6.5 GiB, at 56 s, and the others did not finish. The disk wrote about 200 to 500 MiB/s throughout | The measured time overlaps them. `checkpoint_count` counts completions, so 0 does not mean that none ran |
| The shared disk | Syncs step from 0.7 to 1.1 ms up to 1.5 to 2.9 ms, while the write rate falls from 400 to 490 MiB/s to about 250. Mean queue and replication times about double. Reads stay fast | The likely cause of the spikes that affect only commits. A rate limit on the host would fit, but is not shown |
| Steal time and the generator | Every `zipf` run has a collection in the generator at 7 to 9 s, which lasts 22 to 73 ms. That second's p99 is 15 to 23 ms in runs 1, 3 and 6, and 143 ms in run 2. `jobs` had its first at 26 s | The cause of run 2's spike. A collection alone costs little. Runs 1 and 2 also have unexplained seconds with 10 to 21 ms of lateness and at most 5% of steal time |
| Cold caches | The p99 is 28 to 84 ms in second 0, and 12 ms in second 2 of runs 3 and 6 | The warm-up covers them |
| Page faults | The worst seconds of runs 2 to 6 have 6,000 to 20,000 a second, like other seconds | No correlation |
| The store's queues | With fast syncs, the means are about 1.1 ms of queue, 1.2 ms of replication and 1.6 ms of apply. None grows with time, and 7 to 10 cores are idle | No backlog |

- `jobs` has the same slow syncs. Its one run had too much steal time to explain 16 ms against the goal of 10.
- Three runs over 30M keys on tmpfs were inconclusive: syncs took 0.1 to 0.3 ms, but that machine had other work and up to 18% of steal time.
  The p99 was 24 and 71 ms for `zipf`, and 19 ms for `jobs`. So a fast disk alone does not meet the goals.
- Next: alternate `--warmup 5s` with `--warmup 90s`, which outlasts the checkpoints, and give each member its own disk.

## The replaced figures

These are of an earlier build of 0.4.0, as published in c5a5835.

### Method

- A virtual machine with 32 cores of AMD EPYC, 128 GiB and one disk ran the members, the brokers and the generator, and nothing else.
  All targets have three members, fsync and mutual TLS.
- A figure with a range in parentheses is the median of three runs, which alternated between the targets. **Any other is of a single run.**
- The host has other tenants, which took up to 4% of the cores' time in these series. That explains much of the spread.
- Most phases are shorter than the defaults, as the commands show. No run on this page had a failed call or a wrong answer.
- Release 0.3.0 ran under the current generator, with `--rootcast-binary`.
- etcd 3.7 held 200,000 keys in place of 2M, and ran `jobs` without the 100,000 reads/s. Both favour etcd.
  In `saturate`, Rootcast's generator uses `client.Pipeline`, and etcd's uses blocking calls.

### Beside 0.3.0 and etcd

```sh
rootcast-bench run --workload jobs --scale local --warmup 3s --duration 10s
rootcast-bench run --workload jobs --scale local --warmup 3s --duration 10s --target etcd --keys 200000 --read-rate 0
```

| `jobs` at 10,000 commits/s | Rootcast | 0.3.0 | etcd | Roofline |
|---|---|---|---|---|
| Handoff p50, ms | 3.4 (3.0 to 3.7) | 3.4 (3.3 to 3.7) | 7.1 (6.9 to 8.9) | 1.1 |
| Handoff p99, ms | 7.1 (6.3 to 9.0) | 7.1 (6.9 to 11) | 28 (26 to 36) | |
| Commit p50, ms | 2.8 (2.4 to 3.1) | 2.8 (2.7 to 3.1) | 6.3 (6.1 to 7.9) | 0.9 |
| Read p50, ms | 0.80 (0.71 to 0.87) | 0.81 (0.78 to 0.86) | 0.92 (0.90 to 1.0) | 0.09 to 0.18 |
| Cores of the store | 9.7 (9.1 to 9.8) | 9.6 (9.5 to 9.8) | 10.6 (10.4 to 10.7) | |

Handoff p99 is a quarter of etcd's, and **misses** the goal of a tenth. etcd's token reads are serializable, and repeated until they are new enough.

```sh
rootcast-bench run --workload saturate --scale dense --keys 2000000 --warmup 1s
rootcast-bench run --workload saturate --scale local --keys 200000 --warmup 1s --target etcd
```

| `saturate`, 10 s each, about 4,000 in flight | Rootcast | 0.3.0 | etcd | Ratio to etcd | Goal |
|---|---|---|---|---|---|
| Commits/s, thousands | 371 (333 to 389) | 336 (328 to 358) | 41 (40 to 43) | 9.0 | 10: **missed** |
| Token reads, M keys/s | 9.9 (8.3 to 11.0) | 9.8 (9.1 to 10.1) | Serializable: 0.35 (0.32 to 0.37) | 28 | 20 |
| The same | | | Linearizable: 0.26 (0.25 to 0.27) | 39 | 40: **missed** |
| Latest reads, M keys/s | 5.8 (5.1 to 6.4) | 6.0 (5.1 to 6.2) | Linearizable: 0.26 (0.25 to 0.27) | 23 | 10 |
| Broker's CPU s for a million cached reads | 0.44 (0.36 to 0.45) | 0.42 (0.40 to 0.49) | | | 0.75 |

Loading 2M keys takes 1.8 s (1.8 to 2.0), against 1.6 s (1.6 to 1.7) with 0.3.0.

### Latency against load

```sh
rootcast-bench run --workload jobs --scale local --keys 200000 --warmup 2s --duration 4s --commit-rate 20000 --read-rate 200000
```

Rootcast also serves 10 reads for each commit. etcd ran with `--read-rate 0`, and not at the higher rates.

| Commits/s | Handoff p50, ms | p99, ms | Cores | etcd's p50, ms | p99, ms |
|---|---|---|---|---|---|
| 2,500 | 2.6 (2.3 to 2.8) | 4.7 (4.4 to 7.6) | 4.4 (4.2 to 4.7) | 4.0 (3.6 to 4.3) | 12 (11 to 12) |
| 10,000 | 3.0 (2.8 to 3.3) | 5.7 (5.2 to 14) | 9.1 (8.6 to 9.9) | 6.2 (6.2 to 9.6) | 27 (22 to 31) |
| 20,000 | 3.4 (3.2 to 3.9) | 6.8 (6.5 to 9.9) | 13 (13 to 14) | | |
| 40,000 | 5.9 (5.9 to 8.1) | 18 (16 to 69) | 17 (17 to 17) | | |

At `--scale dense --warmup 5s --duration 15s`, `jobs` holds 40,000 commits/s and 2M reads/s over 50M keys on 17.5 cores, after a load of 53 s.
Handoff p50 is 4.6 ms and p99 is 12.4 ms, which **misses** the goal of 10 ms.

### Slow machines

```sh
go run -tags mutation ./cmd/rootcast-bench run --workload degraded --scale local --warmup 2s --duration 8s
```

The leader's slowdowns lasted 10 s, and two followers need `--members 5`. The figures start 1.6 or 2 s into a slowdown.
A proxy on every link doubles the healthy latency. The goal is 1.5 times the healthy p99, plus 5 ms.

| Handoff p99 / read p99, ms | Healthy | 20 ms of delay | A quarter of the CPU time | Link capped at 90% | Syncs ten times slower |
|---|---|---|---|---|---|
| A relay | 15 / 6.7 | 14 / 6.2 | 17 / 7.2 | 23 / 7.4 | |
| A follower | 15 / 6.7 | 16 / 6.4 | 14 / 5.8 | 15 / 7.2 | 13 / 5.4 |
| The leader | 13 / 5.7 | 12 / 5.4 | 12 / 5.3 | 13 / 6.1 | 14 / 5.4 |
| Two followers of five members | 15 / 6.3 | 14 / 6.3 | 15 / 6.0 | **57 / 27: missed** | 13 / 5.7 |

Before that start, handoff p99 is at most 113 ms, or 502 ms with a capped link. From 7 s after a slowdown's end it is at most 16 ms, and was 27 ms once.
Other tenants took up to 14% of the cores' time during the relay's row.

### A heavy user

```sh
rootcast-bench run --workload noisy --scale local --warmup 1s --duration 5s --phases values,scans,storm
rootcast-bench run --workload noisy --scale local --warmup 2s --duration 8s --phases batches
```

| Beside | Other jobs' handoffs, ms | Times their own | Goal | The heavy user keeps |
|---|---|---|---|---|
| 16 MiB values | p99 21 (18 to 46) | 3.1 (1.8 to 6.6) | 3: **missed** | 68% of its rate (66 to 106) |
| Scans | p99 11 (10 to 11) | 1.5 (1.0 to 1.6) | 3 | 83% (73 to 87) |
| A storm | p99 30 (29 to 98) | 4.2 (3.0 to 14) | 3: **missed** | 100% (97 to 100) |
| 100,000-key commits on 200 connections | p50 5.3; p99 128 | 1.5 at p50 | 2 | 10% |

Large commits that a client has sent and then abandoned are still applied, at that reduced rate. After 200 of them, other jobs' p99 stayed
between 74 and 168 ms for about 20 s, which **misses** the recovery goal of 10 s.

### Faults and memory

These ran with `--scale local`, a warm-up of at most 2 s, and the `--duration` shown.

| Workload | Goal | Measured |
|---|---|---|
| `cold`, 18 s | Handoff p99 within twice the steady one after 5 s | 25 ms in the first 3 s, then the steady 6.3 ms |
| `lag`, 9 s | Announcement delay adds under 10% to handoff p99 | 6.7 ms, against 10 ms without |
| | Link delay adds at most twice its sum, 4 hops of 50 ms | 211 ms |
| `storm`, 3 s, 200,000 keys | At most 1.2 fetches for each relay | 1.01 (1.01 to 1.01). A round takes 212 ms (208 to 222), against 171 ms (171 to 276) with 0.3.0 |
| `restart`, 10 s | Sessions are served within 1 s | 0.64 s; 0.17 s after a pause |
| `failover`, 14 s | Commits within 1 s of the leader's death | Longest commit 0.16 s. A killed process closes its connections, so this is no silent death |
| | Reads within 1 s of a relay's death | Longest read 18 ms |
| Any on this page | A broker takes at most 128 MiB, and a relay 1 GiB | 103 MiB in `saturate`; 697 MiB in `noisy` |
| `jobs` | A member takes at most twice the data, plus the history window | 11.5 GiB at 50M keys, 1.4 times the data. At 2M keys, 1.25 GiB for 0.35 GiB: **missed** |

Not measured on this release: `zipf` over 50M keys, `soak`, `watch`, `lease`, `wide`, a member's restart with 50M keys, an idle broker, and overload.
[The journal](performance-0.3.0.md) has most of those for 0.3.0.
