# The figures of 0.10.0 on one machine

[docs/performance.md](../docs/performance.md) has the commands, and the figures of [the final code](#the-final-code). Each of three earlier series had a new virtual machine with 32 EPYC cores, and alternated between the releases, with 0.10.0 first.
Each release ran under its own generator. No call failed, and no answer was wrong. A star marks a run with over 8 s of steal time in all, which is about 2% or more.

| Series | 0.10.0 was at |
|---|---|
| 1 | "journal: trace the stall of a peak on untouched memory" |
| 2 | "journal: record that shorter log writes made handoffs slower" |
| 3 | "txn: count the directory records of deletions" |

## Runs

| | Series | 0.10.0 | 0.9.0 |
|---|---|---|---|
| `dense`: handoff p99, ms. The bold run is the machine's first | 1 | **57**, 61, 58 | 995, 52, 64 |
| | 2 | **399**\*, 60, 60 | 61, 107\*, 89 |
| | 3 | **354**\*, 178\*, 107\* | 2,916\*, 1,532\*, 125 |
| Its p50, ms | 1 | **17**, 20, 19 | 259, 18, 20 |
| | 2 | **60**\*, 21, 20 | 19, 36\*, 23 |
| | 3 | **31**\*, 51\*, 37\* | 856\*, 99\*, 29 |
| 200,000 ranks with `Fence`, s | 1 | 2.83, 1.94, 2.08 | 2.17, 2.01, 1.98 |
| | 2 | 2.15, 2.05, 2.12 | 2.15, 2.66\*, 2.03 |
| Other jobs' p99, ms | 1 | 204, 42, 49 | 133, 66, 62 |
| | 2 | 45, 45, 43 | 119, 72\*, 55 |
| With `Put`, s | 1 | 2.42, 2.32, 2.19 | 2.61, 2.47, 2.34 |
| | 2 | 2.43\*, 2.39, 2.29 | 2.82, 2.65, 2.71 |
| Other jobs' p99, ms | 1 | 90, 162, 81 | 60, 48, 44 |
| | 2 | 98\*, 79, 89 | 50, 60, 52 |
| 1M ranks with `Fence`, s | 2 | 7.96\*, 6.33, 6.52 | 6.45, 6.86, 6.54 |
| Other jobs' p99, ms | 2 | 171\*, 87, 82 | 122, 115, 122 |
| `ensemble`: start p99, ms | 2 | 76\*, 79\*, 82\* | 73, 55, 48 |
| | 3 | 50, 68, 52\* | 86\*, 71\*, 49 |
| `local`: handoff p99, ms | 1 | 5.9, 5.2, 5.5 | 5.8, 5.9, 68 |
| | 3 | 6.2, 6.2, 5.7 | 6.4, 6.5, 6.1 |
| Its cores | 1 | 5.9, 5.6, 5.9 | 5.7, 5.7, 5.5 |
| | 3 | 6.0, 6.0, 5.9 | 6.1, 6.1, 6.0 |
| `saturate`: commits/s, thousands | 1 | 244\*, 243, 239\* | 240, 239, 244 |
| Token reads, M keys/s | 1 | 2.05\*, 2.18, 2.11\* | 2.19, 2.14, 2.23 |
| Largest member, MiB | 1 | 4,012, 4,019, 4,011 | 4,096, 4,102, 4,112 |

`ensemble` follows the steal time in both releases. Series 3 was run because series 2 had looked like a regression.

## What changed

- **A `Fence` delays other jobs a third less,** and takes as long as before.
- **A start with `Put` is a tenth faster, and delays other jobs more:** 89 ms against 51. The likely cause is the larger [least commit window](cold-memory.md), which showed that cost in local runs.
  It stays because it removes most stalls of a second at a sudden peak, and half of it did not. It applies only where the members have fewer than 64 children.
- **No run of `dense` passed 400 ms,** where three of nine runs of 0.9.0 took a second or more. The first run was within twice the median of the later ones on one machine of three. The other two had steal time.
- **The peak rates did not change.** The gains in builds and brokers are about 3% of the store's cores.

## What stands in the way

| Goal | Measurement |
|---|---|
| 372,000 blocking commits/s | A commit costs 105 µs, in equal parts in the members, the brokers and the generator, and the goal allows 67. Wakeups are the largest term, and no function has over 2%: [call-cost.md](call-cost.md), [commit-cost.md](commit-cost.md), [batched-builds.md](batched-builds.md) |
| 200,000 ranks with `Fence` in 1.1 s | Their reads alone take 1.3 to 1.5 s, with all cores busy and a flat profile: [fence-timeline.md](fence-timeline.md), [striped-fetches.md](striped-fetches.md) |
| With `Put` in 2.2 s, and others within 50 ms | One window paces both. The smaller one gave 2.6 s and 51 ms, and the larger 2.4 s and 89 ms |
| A first run of `dense` like the later ones | The history grows faster than a host supplies untouched pages: [cold-memory.md](cold-memory.md). [Thinning it](history-thinning.md) made old versions slow to read |

## The cost of the fixes of hangs, shares and operator tools

Three alternating runs each on an idle machine of 32 cores, from "docs: give the figures at full size, and list the collapse of reads" to "scenarios: expect twelve fixed cases to pass".
The first run of the earlier build had much steal time. No call failed. The later change to paused watches was not timed.

| Figure | Before | After |
|---|---|---|
| `jobs` at `local`: handoff p99, ms | 16.5, 6.5, 6.1 | 7.0, 6.1, 6.2 |
| `saturate` at `dense`: thousand commits a second | 375, 418, 410 | 389, 410, 405 |
| The same: million reads a second | 6.7, 9.6, 9.9 | 9.3, 10.3, 9.8 |
| `exchange` at `dense`, s | 4.2, 2.4, 2.3 | 2.7, 2.4, 2.3 |

## The cost of the commit window's slow start

Three alternating runs each on an idle machine of 32 cores, from "broker: test that a watch counts as new after a long pause" to "scenarios: expect the jump of the latency to pass", which has the slow start.
No answer was wrong. All ranges overlap.

| Figure | Before | After |
|---|---|---|
| Steal time, s | 13, 51, 1 | 81, 21, 2 |
| `exchange` with `Put` at `dense` for 5 s: s | 2.47, 2.33, 2.03 | 2.26, 2.27, 2.06 |
| Other jobs' p99, ms | 132, 80, 67 | 75, 81, 75 |
| `jobs` at `dense` with 2M keys and 160,000 commits/s: p99, ms | 2,032, 100, 50 | 94, 93, 66 |
| `jobs` with 1M keys, offered 420,000 commits/s for 8 s: thousands completed a second | 209, 213, 220 | 210, 237, 225 |
| Its failed calls, thousands | 546, 503, 44 | 518, 40, 402 |
| `saturate` at `dense` with 1M keys for 12 s: commits/s, thousands | 389, 370, 406 | 359, 400, 399 |
| Its reads, M keys/s | 10.2, 9.0, 10.8 | 7.6, 10.1, 9.8 |

## The final code

0.10.0 was at "docs: list the merged pins of several users as a known issue". Each of two series had a new virtual machine with 32 EPYC cores, and alternated between the releases, with 0.9.0 first.
So 0.9.0 had each machine's first run, on untouched memory. A run executed the workloads in the order of the table, under its release's own generator. No call failed, and no answer was wrong.
Steal time is summed over the cores, for the workload's whole command. Most commands took 9 to 24 s, `scheduler` 36 s, and `saturate` 46 to 53 s.

### Series 4: about 10% of steal time

Only the first run of 0.9.0 had little of it. The manual's tables omit this series, and series 5 repeated its first five workloads for that reason.

| | 0.10.0 | Steal, s | 0.9.0 | Steal, s |
|---|---|---|---|---|
| `local`: handoff p50, ms | 3.3, 3.4, 3.4 | 19, 5, 4 | 3.2, 3.4, 4.3 | 0, 12, 19 |
| Its p99, ms | 8.6, 7.3, 8.6 | | 7.9, 9.0, 9.9 | |
| Its cores | 5.9, 5.7, 5.8 | | 6.7, 5.9, 5.9 | |
| `dense`: handoff p50, ms | 86, 89, 127 | 31, 37, 44 | 545, 4,260, 3,342 | 10, 114, 77 |
| Its p99, ms | 418, 235, 344 | | 2,007, 5,439, 4,915 | |
| 200,000 ranks with `Put`, s | 3.44, 3.32, 3.84 | 71, 65, 70 | 3.89, 4.53, 4.11 | 5, 104, 81 |
| Other jobs' p99, ms | 176, 96, 131 | | 83, 97, 219 | |
| With `Fence`, s | 3.49, 3.21, 2.78 | 96, 80, 46 | 2.10, 3.74, 3.52 | 2, 84, 85 |
| Other jobs' p99, ms | 123, 88, 63 | | 68, 104, 125 | |
| `ensemble`: start p99, ms | 1,237, 200, 78 | 72, 51, 18 | 57, 159, 191 | 3, 50, 49 |
| `scheduler`: the summary's `operations_per_s` | 3,927, 4,684, 4,199 | 32, 22, 25 | 5,704, 4,587, 4,701 | 0, 21, 85 |
| Its `operation_p99_ms` | 2,327, 2,228, 2,327 | | 27, 2,310, 2,114 | |
| `noisy`: handoff p99 alone, ms | 36, 24, 20 | 143, 112, 101 | 14, 26, 13 | 81, 150, 38 |
| Beside the heavy user, ms | 92, 36, 23 | | 22, 77, 13 | |
| After it, ms | 32, 17, 23 | | 20, 108, 8.4 | |
| The heavy user beside the jobs: commits/s, thousands | 5.5, 5.7, 5.8 | | 7.9, 10.5, 6.6 | |
| The heavy user alone | 156, 152, 195 | | 141, 121, 262 | |

`scheduler` had `--keys 100000` and `noisy` had `--keys 200000 --phases commits`, both with `--scale local --warmup 1s --duration 3s`. The rate of the claims alone was not recorded, so these figures do not compare with [command-cost.md](command-cost.md).

### Series 5: the manual's figures

| | 0.10.0 | Steal, s | 0.9.0 | Steal, s |
|---|---|---|---|---|
| `local`: handoff p50, ms | 2.78, 2.75, 2.56 | 0, 0, 0 | 3.28, 2.78, 2.72 | 0, 0, 0 |
| Its p99, ms | 5.8, 44, 5.3 | | 10.2, 5.6, 5.5 | |
| Its cores | 5.7, 5.7, 5.6 | | 6.5, 5.6, 5.7 | |
| `dense`: handoff p50, ms | 29, 16, 16 | 13, 0, 0 | 76, 19, 18 | 21, 0, 0 |
| Its p99, ms | 84, 54, 51 | | 444, 59, 50 | |
| 200,000 ranks with `Put`, s | 2.36, 2.24, 2.22 | 2, 0, 0 | 3.68, 2.88, 2.49 | 16, 4, 0 |
| Other jobs' p99, ms | 93, 106, 103 | | 76, 55, 50 | |
| With `Fence`, s | 2.20, 1.96, 1.96 | 14, 0, 0 | 2.40, 2.16, 2.16 | 12, 10, 0 |
| Other jobs' p99, ms | 51, 46, 47 | | 61, 62, 53 | |
| `saturate` at `local`: commits/s, thousands | 230, 254, 248 | 17, 1, 2 | 231, 237, 242 | 33, 4, 1 |
| The store's cores at that rate | 16.3, 17.1, 17.0 | | 16.6, 16.8, 17.2 | |
| Token reads, M keys/s | 2.15, 2.41, 2.35 | | 2.06, 2.19, 2.43 | |
| CPU s for a million cached reads | 0.91, 0.83, 0.82 | | 0.90, 0.84, 0.79 | |
| Largest member, MiB | 4,008, 4,049, 4,035 | | 4,088, 4,114, 4,132 | |
| `saturate` at `dense`: commits/s, thousands | 411, 405, 403 | 15, 3, 3 | 404, 423, 442 | 7, 1, 0 |
| The store's cores at that rate | 15.5, 15.5, 15.4 | | 17.2, 17.0, 17.0 | |
| Token reads, M keys/s | 9.8, 10.3, 10.3 | | 9.9, 10.3, 10.5 | |
| CPU s for a million cached reads | 0.49, 0.44, 0.40 | | 0.52, 0.38, 0.38 | |
| Largest member, MiB | 5,369, 5,369, 5,360 | | 5,391, 5,447, 5,470 | |
| 1M ranks with `Fence`, s | 6.85, 6.50, 6.14 | 5, 0, 0 | 6.66, 6.17, 6.20 | 3, 0, 0 |
| Other jobs' p99, ms | 100, 113, 106 | | 131, 118, 144 | |
| `ensemble`: start p99, ms | 41, 42, 46 | 0, 0, 0 | 45, 41, 46 | 4, 0, 0 |

### Against 0.9.0

- **Slower: other jobs beside a start with `Put`.** Their p99 is 103 ms against 55, and the ranges do not overlap.
- **Probably slower: the peak of pipelined commits,** by 4% in the median. The ranges overlap, but it is 4% and 9% lower in the two pairs with little steal time. The store uses 9% fewer cores at its peak, so a commit costs no more CPU time. The cause was not examined.
- **Faster: a start with `Put`,** by 11% in the pair without steal time. A `Fence` delays other jobs a fifth less, at both sizes. None of these ranges overlap. The `Fence` of 200,000 ranks was 9% to 10% faster in each pair.
- **The other rates and latencies of series 5 are within the noise.** One run of `local` had a p99 of 44 ms without steal time, as one of 0.9.0 had 68 ms in series 1. The cause is unknown.
- **`ensemble` meets its goal in both releases,** because this machine had no steal time then. The code did not gain.
- **Series 4 decides little.** `dense` stayed below 0.5 s where 0.9.0 took 2 to 5 s, but two of those runs had more steal time, and the third was the machine's first.
  The heavy user of `noisy` made fewer commits beside the jobs in all three runs, 5,700 a second against 7,900. Neither that nor `scheduler` was repeated on a quiet machine.
