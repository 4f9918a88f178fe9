# Repairing the generator, and the baselines of 0.8.0

## Problem

In `exchange` at `dense`, the generator's lateness was about 90% of the other jobs' p99, and 1.5M of their calls failed. So the figures described the generator.
Job starts, restarts, a scheduler's operations and Valkey had no benchmark at all.

All runs below have the nodes of `6c69ff6`, on an otherwise idle virtual machine with 32 AMD EPYC cores whose host had other tenants. No run had a violation.
A cell lists all of its runs in order. [docs/benchmarks.md](../docs/benchmarks.md) has the method.

## The generator

There were two causes. The ranks' 200,000 goroutines shared a scheduler and a heap with the other jobs. And a pipeline started no call while 2,048 were
unanswered, which made it a closed loop: a slow store became lateness, and then calls that failed unsent.

| One run each | Exchange, s | Last rank's first call, s | Other jobs' handoff p99, ms | Its lateness p99, ms | Failed |
|---|---|---|---|---|---|
| Before, in earlier runs | 7.0 | | 1,300 to 2,200 | about 90% | 1.5M |
| A limit on starts for each poll, not on calls in flight (`--rank-processes 0`, 5M keys) | 8.8 | 3.6 to 4.6 | 4,227 | 2,785 | 0 |
| That, and 16 rank processes at niceness 10 | 4.9 | 0.3 to 0.9 | 594 | 19 | 0 |

The processes were not measured without the first change, nor without the niceness. What remains:

- The last rank starts 0.4 s late, because 16 processes stand in for 200,000. That is a large part of a goal of 1 s, so read `exchange_started_s` beside it.
- Reads and updates are 50 to 180 ms late at p99 during an exchange. Handoffs have a pipeline of their own, and are 9 to 26 ms late.
- If the store refuses commits, the client retries each on a goroutine, and the generator can fall 10 s behind. Only the failures of such a run mean anything.

An allgather by each of 200,000 ranks would move 10 TB, so by default one caller on each broker acts for its ranks, as a launcher does.

## Address exchange

`run --scale dense --workload exchange --duration 15s`, with the flags below. A run's figure is the median of three exchanges, or the only one with `--duration 5s`.
`fence` and `allgather` are emulated, so `fence` makes the same calls as `put`, and their difference is noise. No call failed, and the median deletion took at most 0.05 s.

| Run | Flags |
|---|---|
| put, fence, allgather | `--exchange-mode MODE` |
| Restart | `--workload restart-job --keys 5000000 --warmup 5s` |
| 1M ranks | `--ranks 1000000 --brokers 64 --keys 5000000 --warmup 2s --duration 5s --commit-rate 10000 --read-rate 100000` |
| All, beside traffic | `--brokers 188 --exchange-placement relay --exchange-reads all --keys 2000000 --warmup 2s --duration 5s --commit-rate 10000 --read-rate 100000` |
| All, alone | The same with `--commit-rate 1 --read-rate 0` |

| Run | `exchange_s` | Longest | Published, s | Released, s | Other jobs' handoff p99, ms | Its lateness p99, ms | Cores: members, brokers, ranks |
|---|---|---|---|---|---|---|---|
| put | 3.86, 5.62, 4.11 | 5.78 | 1.42, 1.84, 1.46 | 2.12, 3.03, 2.54 | 598, 582, 442 | 10, 15, 26 | 8, 9, 4 |
| fence | 4.70, 4.52, 5.25 | 6.20 | | 2.47, 2.67, 2.55 | 489, 451, 492 | 11, 9, 13 | 8, 9, 4 |
| allgather | 2.09, 1.94, 1.86 | 2.31 | | | 41, 125, 37 | 3, 3, 3 | 9, 9, 1 |
| Restart | 4.25, 4.50, 3.91 | 5.24 | 1.25, 1.35, 1.35 | 2.41, 2.57, 2.46 | 750, 582, 545 | 10, 11, 7 | 9, 9, 5 |
| 1M ranks | 15.7, 16.3, 15.1 | | 6.3, 8.1, 6.5 | 10.4, 11.9, 11.0 | 1,516, 2,425, 1,745 | 24, 31, 42 | 7, 9, 10 |
| All, alone | 9.3, 12.1, 8.2 | | 3.2, 3.8, 2.9 | 3.6, 4.2, 3.3 | | | 2, 6, 4 |
| All, beside traffic | 36.4, 36.9, 30.8 | | 5.8, 4.4, 4.8 | 6.2, 4.9, 5.4 | 762, 194, 412 | 1, 1, 1 | 5, 8, 1 |

The second run with 1M ranks had an election. Two single runs of 1M ranks beside the full rates of `dense` were worse:

- On its 16 brokers the exchange failed for all ranks after 60 s. A broker with 62,500 ranks answered `overloaded` from its 20 MiB for requests.
- On 64 brokers it took 52 s, and 278,642 calls failed, the first at the members' commit backlog. The host was also short of CPU.

Limits, from these figures and without profiles:

- With `put`, publishing, the barrier and the reads take about 1.5, 1 and 2 s. With the generator, 25 of the 32 cores are busy.
- The emulated allgather makes 16 commits, so nearly all of its 2 s must be the transfer of 51 MB to each broker, at about 27 MB/s each.
- Reading all entries takes 5 to 8 s alone, and 25 to 32 s beside light traffic, while half of the machine is idle. That suggests the relay's one loop, and the share of it that large transfers get.

## Ensemble

`run --scale local --workload ensemble --warmup 3s --duration 15s`: 2,000 jobs and about 30,000 ranks a second. No call failed.

| Start p50, ms | Start p99, ms | Lateness p99, ms | Handoff p99, ms | Cores: store, generator |
|---|---|---|---|---|
| 32.0, 27.7, 26.1 | 93, 51, 46 | 20, 10, 8 | 29, 18, 14 | 13.6, 7.7 |

The host was short of CPU in the first round of this and the next two sections. An earlier run of 8 s had a p99 of 139 ms.
A burst has up to 1,500 ranks, each with three blocking calls. A profile of the generator shows mostly the client's own round trips, so its lateness falls only with a cheaper client.

## Scheduler

`run --scale local --workload scheduler --keys 100000 --warmup 1s --duration 5s`, with and without `--target etcd`. No call failed. A query has only about 20 samples in a run.

| | Rootcast | etcd 3.7.5 | Rootcast's limit |
|---|---|---|---|
| Count, p50 ms | 216, 174, 178 | 12.0, 10.1, 8.7 | It lists 100,000 keys |
| Newest 20, p50 ms | 199, 175, 165 | 139, 180, 118 | The same |
| Head, p50 ms | 1.3, 1.1, 1.2 | 13.5, 12.8, 13.1 | Two reads |
| Claims/s | 195, 229, 254 | 79, 99, 122 | About 90 conflicts for each claim |
| Archive, p99 ms at 500/s | 10.4, 10.2, 10.1 | 22.5, 17.2, 13.0 | Up to two commits and three listings |
| Event delivery, p99 ms at 10,000/s | 7.4, 6.7, 6.9 | 11.5, 11.5, 9.6 | Not at its limit. On 4 cores, 25,000/s crossed into a second key with none missed |
| Locks/s, 4 contenders | 405, 448, 459 | 40, 40, 40 | A commit, a watch and a listing for each holder |
| Locks/s, 1,000 contenders | 243, 285, 284 | 116, 130, 154 | The listings have 1,000 keys |

A scan for the head was expected, but `ListKeyPage` already avoids it. etcd's 40 locks a second are four in each 100 ms, which suggests that its mutex waits for the periodic catch-up of watches.

etcd's claim nests a transaction for each candidate. On 4 cores, 1, 64 and 256 candidates gave 3, 109 and 17 claims/s. On 32 cores, 16, 32 and 64 gave 118, 103 and 146.

## Valkey

`run --scale local`: `jobs` with `--warmup 3s --duration 15s`, and `saturate` with `--warmup 1s`. No call failed.

| | Rootcast | Valkey 9.1.0 | With `--auto-aof-rewrite-percentage 0` |
|---|---|---|---|
| `jobs`: handoff p50, ms | 3.3, 3.2, 3.2 | 10.4, 5.8, 9.1, 9.3 | 7.0, 7.7 |
| p99, ms | 7.2, 6.4, 6.6 | 354, 270, 397, 659 | 34, 41 |
| Cores | 10.1, 9.3, 9.4 | 4.1, 3.8, 4.2, 3.9 | 3.6, 3.5 |
| `saturate`: commits/s | 179,000, 237,000, 234,000 | 126,000, 166,000, 149,000 | |
| Reads/s | 1.61M, 2.13M, 2.21M | 914,000, 900,000, 956,000 | |
| Cores | 14.9, 16.2, 16.1 | 5.3, 5.2, 5.4 | |

Valkey wins on CPU: it uses about a third of the cores for two thirds of the commits. Its tail comes with the rewrites of its log, so a claim about p99 should use the last column.
Its first three runs of `jobs` preceded the last row below, which acts only under a backlog.

| Attempt | Result |
|---|---|
| `WAITAOF` behind each batch, with 1, 2, 4 and 8 batches in flight | Handoff p50 of 7,569, 81, 208 and 8 ms. One batch in flight gave one batch a second, which is how often a replica reports unasked |
| `WAIT` and `WAITAOF` in one pipeline | p50 of 1.5 ms at `small`, but at `local` the batch soon hung for good. The cause was not found |
| `WAIT`, and then `WAITAOF` with a timeout of 1 ms until it succeeds | No hang. One batch in flight gave 75,000 to 86,000 commits/s |
| 1 I/O thread, not 8 | 309,000 reads/s, and a handoff p50 of 350 to 690 ms |
| 4 I/O threads | p50 of 7.9 ms and p99 of 148 ms in one run |
| Up to 8 batches in flight, once 512 commits are queued | The table above. On 4 cores, several in flight at a low rate had raised p99 from 4 to 46 ms |

With the first attempt, 2 s of `saturate` with 500,000 keys reached 178,000 commits/s, so further tuning may still gain Valkey a fifth.
`tools/compare-valkey.sh` stays: it measures the Redis gateway, which this target does not.
