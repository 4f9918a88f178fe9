# Release 0.9.0 on one machine

[docs/performance.md](../docs/performance.md) has the commands and the medians. A cell here lists all runs in order. Each series had a new virtual machine with 32 EPYC cores, and within a round the newer nodes ran first.
Steal time was at most 5.3% of a run, unless stated. No run had a violation.

| Series | Nodes up to |
|---|---|
| `local`, its floor and the load curve | "raftnode: offer no successor whose apply lags" |
| Job start, `dense` after a short warm-up, blocking `saturate` | "flow: bound the age at which a reply leaves the window" |
| A starved machine; `degraded` and `wide` | "upstream: spread relays' moves only with more than three members" |

A temporary patch ended `saturate` after its first two phases, of 10 s each. The current generator cannot start the baseline's nodes, which therefore ran under their own. That one is older, so a part of the gain over the baseline may be the generator's or the client's.

## Job start

| | 0.9.0 | 0.8.0 |
|---|---|---|
| put, s | 3.49, 3.20, 2.73 | 3.04, 2.88, 2.30 |
| Released, s | 1.91, 1.71, 1.50 | 1.84, 1.37, 1.29 |
| Other jobs' handoff p99, ms | 75, 71, 49 | 175, 223, 165 |
| fence, s | 2.66, 2.09, 1.96 | 3.71, 3.03, 2.61 |
| Last rank started, s | 0.30, 0.32, 0.26 | 1.16, 1.34, 0.79 |
| Released, s | 1.40, 0.94, 0.87 | 2.24, 1.98, 1.74 |
| Other jobs' handoff p99, ms | 70, 133, 64 | 303, 190, 434 |
| 1M ranks, s | 7.10, 6.59, 6.58 | 9.96, 9.73, 10.4 with an election |
| Last rank started, s | 0.81, 0.67, 0.61 | 3.92, 3.42, 4.28 |
| Released, s | 3.36, 3.36, 3.10 | 6.01, 5.81, 6.39 |
| Other jobs' handoff p99, ms | 152, 113, 133 | 778, 557, 758 |
| Ensemble, start p99, ms | 40, 42, 47 | 54, 44, 61 |
| Listing alone, from the release, s | 3.62, 4.09, 4.31 | 4.53, 4.34, 4.57 |
| Its roofline, s | 4.21, 4.05, 4.14 | |
| The slowest of its few handoffs, ms | **131, 209, 226** | 13, 7.0, 11 |

- **Most of the gain since the first figure of 7.0 s is not the store's.** The nodes of 0.8.0 take 2.9 s under today's generator and client, and none of their calls fails, where 1.5M did ([baselines-0.8.0.md](baselines-0.8.0.md)). That first figure also had 50M keys.
- **The store's gain is the other jobs' p99,** by a factor of 2.5 to 5.7. `put` is 11% to 19% slower in each pair.
- **`fence` against 0.8.0 overstates the store's gain.** The emulation costs the ranks' processes about 1.6 times the CPU, and its last rank starts 0.9 s later. Against the `put` of 0.8.0, `fence` saves 0.8 s.
- The reads after the release did not get faster: 1.1 to 1.3 s with `fence`, against 0.9 to 1.5. They are half of the start of 1M ranks.
- The listing's roofline is a new program like that of [bulk-reads.md](bulk-reads.md), and took twice as long on this machine. The store beat it once, so it is only an estimate.

## Handoffs at `local`

| Commits/s | Store | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| 10,000 | 0.9.0 | 3.06, 3.02, 2.83 | 6.6, 6.2, 5.7 | 6.5, 6.0, 5.8 |
| | 0.8.0 | 3.18, 3.46, 3.17 | 6.5, 8.3, 6.1 | 6.6, 6.7, 6.5 |
| | Baseline | 14.3, 14.5, 14.5 | 74, 97, 69 | 10.9, 11.0, 10.9 |
| | etcd | 8.0, 7.3, 7.5 | 38, 23, 27 | 10.8, 10.7, 11.0 |
| | Valkey with rewrites | 6.9, 4.6, 4.6 | 39, 38, 40 | 2.1, 2.1, 2.2 |
| | Valkey | 6.1, 4.6, 4.5 | 27, 26, 27 | 2.3, 1.9, 2.1 |
| 2,000 | 0.9.0 | 2.53, 2.56, 2.48 | 4.9, 4.8, 4.6 | 2.7, 2.6, 2.6 |
| | etcd | 4.0, 3.5, 3.6 | 10, 12.5, 9.9 | 4.4, 4.2, 4.3 |
| | Valkey | 3.0, 2.6, 2.6 | 12, 8.2, 8.0 | 1.7, 1.7, 1.7 |
| 20,000 | 0.9.0 | 4.3, 3.5, 3.6 | 9.7, 6.6, 6.5 | 10.0, 9.5, 9.3 |
| | Valkey | 20, 18, 17 | 40, 43, 39 | 3.1, 3.0, 2.8 |
| 40,000 | 0.9.0 | 5.1, 5.5, 4.2 | 10, 12, 7.9 | 14.1, 14.3, 14.2 |
| | Valkey | 145, 143, 96 | 338, 287, 183 | 6.8, 7.1, 6.0 |
| 80,000 | 0.9.0 | 15, 18, 10 | 38, 45, 26 | 16.3, 15.9, 17.0 |
| 120,000 | 0.9.0, which completed 97,000 to 111,000 | 111, 38, 25 | 212, 90, 70 | 16.3, 16.9, 17.5 |

At 120,000, **21,260, 16,539 and 0 calls failed,** and the generator was 39 to 170 ms late at p99. Their errors were not kept. etcd completed 8,000 to 11,000 of 20,000 commits/s, and Valkey 37,000 to 38,000 of 80,000, both with failures.
Rates between 40,000 and 80,000 were not tried, and each held for only 4 s.

| The floor in µs, as p50 / p99 | Blocking | Polling |
|---|---|---|
| Without a relay, as at `local` | 790 / 1,094, 663 / 968, 761 / 1,132 | 489 / 1,469, 527 / 717, 566 / 686 |
| Through a relay | 809 / 1,610, 933 / 1,456, 842 / 1,306 | 547 / 843, 523 / 687, 529 / 675 |

The floor's C processes forward 256 B along a handoff's path, and three of them write 4 KiB with `O_DIRECT` and `O_DSYNC`, which alone takes 0.12 to 0.22 ms. The program is not in the repository.

## `saturate` with blocking calls

| | Commits/s, thousands | Reads/s, thousands | Largest member, MiB |
|---|---|---|---|
| 0.9.0 | 221, 233, 235 | 2,002, 2,157, 2,219 | 3,958, 4,012, 4,014 |
| 0.8.0 | 242, 253, 260 | 2,101, 2,267, 2,312 | 916, 910, 905 |
| Baseline | 122, 130, 125 | 1,171, 1,199, 1,184 | 2,707, 2,769, 2,742 |
| etcd | 43, 44, 44 | 368, 389, 376 | 961, 975, 960 |
| Valkey | 182, 198, 186 | 952, 1,115, 970 | 109, 117, 105 |

So [the loss against 0.8.0](commit-path-figures.md#the-loss-in-saturate) remains: 8% to 10% of the commits and 4% to 5% of the reads, in each pair.

## `dense` at 160,000 commits/s

| | 0.9.0 | 0.8.0 |
|---|---|---|
| Warm-up of 2 s: handoff p50, ms | 49, 87, 37 | 43, 26, 22 |
| p99, ms | **700, 1,212,** 138 | 110, 99, 69 |
| Commits/s in the measured time, thousands | 173, 166, 161 | 161, 160, 159 |
| Largest member, GiB | 2.7, 4.2, 5.4 | 2.3, 2.3, 2.2 |

The runs of [peak-tail.md](peak-tail.md) had 100,000 reads/s, and these have the scale's 2M. The two bad runs were still catching up with the warm-up's backlog.
The cause was not traced.

A further machine ran the same command in four pairs, each build under its own generator, with under 1% of steal time. The release had a p99 of 122, 107, 88 and 73 ms.
"server: copy every commit that waits for a reservation" ran first in each pair, and had 6,029 ms with 15,044 failures, and then 176, 111 and 91.
So the release's last changes did not cause the bad runs. But there the earlier build had touched the memory first, while in the bad runs the release's members were the first to need that much. First uses of memory remain the suspect.

## A starved machine

The fourth machine's host was short of CPU. Each cell ends with its steal time. A run of `degraded` there (39%) was stopped at its timeout, and so was the first pipelined run of 0.8.0.

| | 0.9.0 | 0.8.0 |
|---|---|---|
| `dense` at 160,000 commits/s, warm-up of 10 s: p99 | 9.5 s, **10,476 failures** (16%); **3.0M failures** (22%); 115 ms (0.1%) | **1.0M failures** and an election (20%); 6.0 s and an election (17%); 340 ms (6%) |
| Pipelined commits/s, thousands | 222 (16%), 305 (13%), 257 (15%) | 262 (18%), 412 (7%) |
| Pipelined reads/s, millions | 5.5, 5.6, 5.8 | 4.9, 7.3 |

The generator was 6 to 12 s late in the overloaded runs, so these figures rank nothing. The one quiet run of `dense` had a p99 of 336 ms in its first second, and 68 to 201 ms in each later one.

Idle leaves of `rootcast dev --brokers 4 --fanout 2` had 21.3 and 21.5 MiB, of which 17 are file pages, and used 0.025% of a core. Relays had 23 MiB and 0.09%. On another machine, a leaf had 20.7 MiB, and 20.1 with 0.8.0.

## A slow follower, and `wide`

One run each of `--workload degraded --scale local --keys 200000 --warmup 2s --duration 6s --phases follower_delay,follower_cpu,follower_bandwidth`. No call failed.

| Handoff p99, ms | Healthy | From 1.2 s on: delay, CPU, link | Each second with the capped link | Steal time |
|---|---|---|---|---|
| Three members | 16 | 18, 20, **82** | 270, 20, 14, 16, **109**, 15 | 8.6% |
| Five members | 26 | 22, 17, 17 | 401, 20, 17, 20, 16, 16 | 6.0% |

So the relays left within the first two seconds. The second with 109 ms may be steal time, since single seconds without a slowdown had 65 to 109 ms too. That was not checked.

One pair of `wide` had a p50 / p99 of 7.4 / 53 ms, against 6.5 / 35 with 0.8.0, with 0.8% of steal time and a generator that was 5 ms late at p99. Both are far above [earlier runs](peak-tail.md#attempts-without-a-gain), which had a longer measured time.

## Not measured on the final code

The listing beside traffic, `jobs` and `zipf` with 50M keys, pipelines on a quiet machine, the peers' Latest reads, and the baseline at `dense` and `wide`.

## Operation costs

The table of [docs/operation-costs.md](../docs/operation-costs.md) was measured again, beside tests on the other cores, and its runs differ by up to six times. An earlier build of 0.9.0 had lower medians in 11 of 13 cases:
most of all `append-30KiB-values` (120 ms, now 551), `list` (845, now 1,519) and `expire` (8,817, now 13,981). The builds were not alternated, so noise and a loss cannot be told apart. The backup and the restore were not repeated.
