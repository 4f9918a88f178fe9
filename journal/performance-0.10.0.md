# The figures of 0.10.0 on one machine

[docs/performance.md](../docs/performance.md) has the commands. Each of three series had a new virtual machine with 32 EPYC cores, and alternated between the releases, with 0.10.0 first.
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
