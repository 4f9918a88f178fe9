# Release 0.3.0 on one machine

This was the performance page of that release. Its etcd reads are all linearizable, and its `saturate` phases lasted 2 s.

[benchmarks.md](../docs/benchmarks.md) defines the workloads, scales and fields. [scale.md](../docs/scale.md) has the figures on many machines.

## Method

- A virtual machine with 32 cores of AMD EPYC, 128 GiB and one disk ran the members, the brokers and the generator,
  and nothing else. All targets have three members, fsync and mutual TLS.
- A figure is the median of three alternating runs, with the range in parentheses. No run was discarded.
- The host has other tenants. *Steal* is the time for which the cores waited for the host's during each run, from
  `/proc/stat`. It explains much of the spread.
- Runs last 3 to 15 s, and most hold a checkpoint. No run had a violation.
- Rootcast is commit c0f8e13 unless another is named. The baseline is the tag `baseline`: every read walks the tree, and waits for an
  announcement. The baseline and release 0.2.0 ran with their own generators.
- etcd 3.7.5 held 200,000 keys in place of 2M, and ran `jobs` without the 100,000 reads/s. Both favour etcd. At `dense`, Rootcast's
  generator uses `client.Pipeline`; etcd's uses blocking calls, as Rootcast's does at `local`.

## Goals

| Goal | Measured | Commit | Result |
|---|---|---|---|
| `jobs` at `local`: handoff p99 at most a quarter of etcd's | 7.6 ms (6.3 to 9.3) against 38 ms (35 to 52): 0.20 | c0f8e13 | Met |
| The same, estimated as 5 ms | 7.6 ms; p50 3.4 ms | c0f8e13 | **Missed** |
| `jobs` and `zipf` at `dense`: 40,000 commits/s and 2M reads/s over 50M keys | Within 1% in all six runs, with no failure | c0f8e13 | Met |
| Their handoff p99 of 10 and 20 ms | 32 ms (31 to 247) and 26 ms (17 to 42) | c0f8e13 | **Missed** |
| `saturate`: 5 times etcd's commits | 343,000/s (334,000 to 348,000): 7.8 times | c0f8e13 | Met |
| `saturate`: 40 times etcd's reads, estimated as 3M/s | 9.97M/s (9.38M to 10.0M): 36 times | c0f8e13 | Estimate met, ratio **missed** |
| Cached, pipelined read: at most 0.75 CPU s a million | 0.42 (0.40 to 0.47) | c0f8e13 | Met |
| `lag`: announcement delay adds under 10% to handoff p99 | 6.6 ms (5.7 to 17), against 13 ms (10 to 14) without | c0f8e13 | Met in 2 of 3 runs |
| `lag`: link delay adds at most twice its sum, 4 hops of 50 ms | Handoff p99 208 ms (207 to 208). The longest other read took 0.94 to 1.0 s | c0f8e13 | Met |
| `lag`: flat broker memory | At most 34 MiB (33 to 34) in a leaf. A relay reaches 259 MiB, with its cache full | c0f8e13 | Met for leaves |
| `storm`: at most 1.2 fetches for each relay | 0.988 (0.979 to 0.989) | c0f8e13 | Met |
| `restart`: sessions served within 1 s | 0.63 s (0.54 to 0.73); 0.17 s after a pause | c0f8e13 | Met |
| `failover`: commits within 1 s of the leader's death | Longest commit 0.21 s (0.17 to 0.21) | c0f8e13 | Met |
| `failover`: reads within 1 s of a relay's death | Longest read 33 ms (31 to 40) | c0f8e13 | Met |
| No spurious election | One for each killed leader, and none in any other run | | Met |
| `watch`: delivery p99 within 1.5 times the handoff's | 6.9 ms (5.3 to 7.5) against 8.0 ms (5.4 to 8.1) | c0f8e13 | Met |
| `watch`: 100,000 idle watches add under 10% to commits | Handoff p99 8.0 ms (5.4 to 8.1) with them, and 13 ms (12 to 18) before | c0f8e13 | Met |
| `lease`: 250,000 leases do not use up the commit rate | No failure. Handoff p99 rises from 9.0 to 23 ms (14 to 29) | c0f8e13 | Met, with a longer tail |
| Broker: at most 128 MiB | 100 MiB (99 to 101) in `saturate` | c0f8e13 | Met |
| The same with all Redis loads, 4,096 connections and all native overloads at once\* | 109 to 120 MiB in 12 runs | d4b570f | Met |
| The same in each of 20 other overloads\* | 103 to 118 MiB; 129 MiB in one of two [later checks](promise-check.md) | d4b570f, fb68a75 | **Missed** once |
| Idle broker: 20 MiB and 0.1% of a core\* | 18.5 MiB, 14 of them the shared executable, and 0.04%. Scraped every 15 s: 19.2 MiB, 0.08% | 5070ecc | Met |
| Relay: at most 1 GiB | 237 MiB (230 to 255) in `failover` | c0f8e13 | Met |
| The same under overload\* | 618 to 775 MiB | 5070ecc | Met |
| Ten times overload is shed, and service recovers within 2 s\* | Floods of 6 to 10 times the served rate: recovery in 0.08 to 0.20 s. All overloads at once: at most 1.5 s in 11 runs, and 3.6 s in one | 5070ecc, d4b570f | Met up to the rate that one broker can read, but for that run |
| Member: twice the data, plus the history window | 11.5 GiB (11.3 to 11.6) at 50M keys: 1.4 times, window included | c0f8e13 | Met |
| The same for a small, busy store | 1.17 GiB (1.13 to 1.26) for about 0.35 GiB of data, against a goal of about 1.0 | c0f8e13 | **Missed** |
| `soak`: flat memory and disk† | Member RSS 1.16 GiB after 3 minutes and 1.18 GiB after 30; disk 0.80 to 0.94 GiB over 134 checkpoints | 60c754a | Met |
| `soak`: a checkpoint at most doubles p99† | Median p99 of 14 ms in the intervals of 10 s with a checkpoint, and 13 ms in the others | 60c754a | Met |
| Member restart with 50M keys in 60 s\* | 48 s on 8 cores, with the longest log, 4.5 GB ([command](member-commit-path.md#restart)) | e2262fe | Met |

\* Single runs on a busy machine, from [broker memory](broker-memory.md) and the
[commit path](member-commit-path.md).

The fault, watch and lease rows come from `rootcast-bench run --scale local --warmup 2s --workload NAME --duration D`, with D of
9 s for `lag`, 3 s for `storm`, 10 s for `restart` and `watch`, 14 s for `failover` and 12 s for `lease`. Steal was 0 to 41 s a run.
A killed process closes its connections, so `failover` does not time a silent death. The first phase of `lag` and `watch`
directly follows the bulk load, which may be why it is the slower one.

† One run of 30 minutes, with `--scale local --brokers 16 --sessions 1000 --read-rate 30000`, on a busy machine. It had no violation.
205,252 calls timed out, all within 30 s in which test suites ran and unrelated processes on the machine stalled too.

Not measured on one machine: the effect of a checkpoint on p99 at 50M keys, and recovery from ten times the peak load on all brokers at once.

### Causes of the misses

| Miss | Cause |
|---|---|
| Handoff p99 of 5 ms | The commit takes 2.8 of the median's 3.4 ms. Three members sync to one disk, and a handoff has up to 16 wakeups |
| `dense`, p99 | Mostly waits for a core: 21 of 32 are busy, and each of a handoff's 16 wakeups can wait 3 to 4 ms. One run of an earlier, instrumented build, on a quiet host and a store that was loaded before, had 15 ms without a leaf window and 11 ms with one. Large job starts and a member's growth after the bulk load add to that ([analysis](dense-tail.md)). The run with 247 ms was not traced |
| 40 times etcd's reads | The goal assumed 74,000 single-key reads/s. Here a request has 5 keys on average, in one etcd transaction, and etcd reads 281,000 keys/s. 40% of the keys miss a broker's cache, which must fit in 128 MiB. The generator takes over a third of the CPU time ([read cost](read-cost.md)) |
| One broker at 129 MiB | The longest Redis commits beside all native overloads. Not investigated |
| Memory of a small member | Besides the window, a member holds about 250 MiB of Go heap, and 128 MiB or more of replaced nodes that wait for a collection |

## Beside the baseline and etcd

```
rootcast-bench run --workload jobs --scale local --warmup 3s --duration 10s
rootcast-bench run --workload jobs --scale local --warmup 3s --duration 10s --target etcd --keys 200000 --read-rate 0
```

| `jobs` at `local` | Rootcast | Release 0.2.0 | Baseline | etcd | Roofline |
|---|---|---|---|---|---|
| Handoff p50, ms | 3.4 (3.1 to 3.8) | 3.4 (3.3 to 3.6) | 15 (15 to 15) | 13 (12 to 17) | 1.1 |
| Handoff p99, ms | 7.6 (6.3 to 9.3) | 7.0 (6.6 to 7.8) | 56 (54 to 60) | 38 (35 to 52) | |
| Handoff p99.9, ms | 14 (8.7 to 20) | 10 (9.0 to 13) | 148 (144 to 155) | 54 (52 to 65) | |
| Commit p50, ms | 2.8 (2.5 to 3.2) | 2.8 (2.8 to 3.0) | 4.0 (3.8 to 4.4) | 6.4 (5.9 to 8.0) | 0.9 |
| Read p50, ms | 0.80 (0.72 to 0.88) | 0.80 (0.80 to 0.82) | 1.4 (1.4 to 1.5) | 7.3 (6.6 to 8.9) | 0.09 to 0.18 |
| Commits/s; reads/s | 9,990; 104,000 | 9,990; 104,000 | 9,990; 104,000 | 9,990; 4,060 | |
| Cores of members + brokers | 5.2 + 4.6 | 5.0 + 4.5 | 7.8 + 10.6 | 10.6 | |
| Steal of each run, s | 14, 1, 0 | 8, 0, 1 | 2, 1, 9 | 1, 0, 11 | |

```
rootcast-bench run --workload saturate --scale dense --keys 2000000 --warmup 1s --duration 6s
rootcast-bench run --workload saturate --scale local --keys 200000 --warmup 1s --duration 6s --target etcd
```

| `saturate` | Rootcast, 4,096 in flight | etcd, 4,000 in flight |
|---|---|---|
| Commits/s | 343,000 (334,000 to 348,000) | 43,800 (38,100 to 45,200) |
| Keys read/s | 9.97M (9.38M to 10.0M) | 281,000 (236,000 to 283,000) |
| Cores of the store | 16.4 | 15.1 |
| Steal of each run, s | 1, 1, 2 | 0, 0, 17 |

With 1,000 in flight, etcd made fewer commits and about as many reads. Rootcast's reads carry a
token, and etcd's are linearizable.

## 50M keys

```
rootcast-bench run --workload jobs --scale dense --warmup 5s --duration 15s
```

| | `jobs` | `zipf` |
|---|---|---|
| Commits/s; reads/s | 40,000; 2.02M | 40,000; 2.01M |
| Handoff p50, ms | 8.0 (6.7 to 8.9) | 6.8 (6.5 to 7.7) |
| Handoff p99, ms | 32 (31 to 247) | 26 (17 to 42) |
| Generator lateness p99, ms | 1.2 (1.2 to 1.5) | 2.4 (2.1 to 13) |
| Cores: members, brokers, generator | 8.4, 7.7, 4.8 | 11.0, 7.4, 4.6 |
| Steal of each run, s, including the bulk load of 40 to 63 s | 18, 14, 6 | 13, 6, 12 |

Lateness includes the wait for a slot in a pipeline, so a stall of the store raises it too.

## Roofline

The inputs are single runs. A round trip to a C echo server takes 90 µs, so a wakeup takes 45 µs, and the server spends
37 µs of CPU time on it ([wakeups](wakeups.md)). A log sync takes 0.33 ms ([storage engine](storage-engine.md)).
Applying and hashing one key takes 18 µs, and a tree lookup 2.8 µs ([hash tree](hash-tree.md)).

| Path | Wakeups, in order | Roofline | Measured p50 |
|---|---|---|---|
| Hit | 2: broker, client | 0.09 ms, and 37 µs of the broker's CPU | 91 µs of CPU\*, or 0.38 µs if pipelined\* |
| Miss or pull | 4: broker, member, broker, client | 0.18 ms | 0.55 ms for all reads at 2,500 commits/s |
| Commit | 12: broker, leader's shard, Raft loop, follower's Raft loop, log writer, end of the sync, follower's Raft loop, leader's Raft loop, apply worker, shard, broker, client | 12 × 45 µs + 0.33 ms + 18 µs = 0.9 ms | 2.2 ms at 2,500 commits/s |
| Handoff | 16: a commit and a pull | 1.1 ms | 2.5 ms at 2,500 commits/s, 3.4 ms at 10,000 |

The network and the disk alone, three round trips and one sync, would take 0.6 ms. The measured handoff is 2 to 3 times
the roofline. Waking an idle virtual core takes over 0.1 ms, and under load a commit also waits for the sync in progress.
A worker that finds its loop idle saves that wakeup ([commit path](member-commit-path.md)).

## Latency against load

![Handoff p50 and p99 against the commit rate, for Rootcast and etcd](performance-0.3.0.svg)

```
rootcast-bench run --workload jobs --scale local --warmup 2s --duration 6s --commit-rate 20000 --read-rate 200000
```

This series is of commit 0b5a89b. Rootcast also serves 10 reads for each commit. It sustained every rate without a failure.

| Commits/s | Handoff p50, ms | Handoff p99, ms | Cores of the store | Steal of each run, s |
|---|---|---|---|---|
| 2,500 | 2.5 (2.2 to 3.5) | 5.8 (5.7 to 9.6) | 5.3 | 3, 24, 5 |
| 5,000 | 2.6 (2.2 to 3.0) | 10 (6.8 to 11) | 7.4 | 3, 10, 12 |
| 10,000 | 3.1 (2.7 to 3.2) | 11 (7.4 to 15) | 10.9 | 6, 13, 5 |
| 20,000 | 4.9 (3.5 to 6.0) | 23 (23 to 28) | 14.3 | 5, 11, 15 |
| 40,000 | 16 (15 to 38) | 72 (67 to 124) | 16.0 | 38, 11, 8 |

This series ran on a virtual machine of the same size with more steal, which may be why its p99 at 10,000 commits/s is above the one under Goals.

etcd, in a separate series with `--target etcd --keys 200000 --read-rate 0`:

| Commits/s | Handoff p50, ms | Handoff p99, ms | Cores of the store | Steal of each run, s |
|---|---|---|---|---|
| 2,500 | 6.0 (6.0 to 6.5) | 17 (16 to 19) | 4.9 | 0, 0, 0 |
| 5,000 | 9.6 (8.7 to 9.9) | 22 (21 to 22) | 6.9 | 0, 0, 0 |
| 10,000, in runs of 10 s | 13 (12 to 14) | 36 (35 to 39) | 10.5 | 1, 1, 1 |
| 20,000, of which 12,300 completed | 3,800 (3,000 to 3,900) | Over 1% failed | 13.5 | 8, 1, 0 |

[The journal](read-path.md) compares the tree walk, the entry cache and read-ahead.
