# The job start, the commit path and the brokers together, against 0.8.0

Three alternating runs of each build's nodes under one generator and one client, on a virtual machine with 32 Xeon cores. Tests used up to four of them during the first pair.
The newer nodes have every change up to "node: park the loop of a relay that is not dedicated". Against 0.8.0, `Fence` is a commit and a barrier. No call failed, and no answer was wrong.

| Run | `rootcast-bench run --warmup 2s` with |
|---|---|
| put, fence | `--workload exchange --scale dense --keys 2000000 --duration 10s --exchange-mode MODE` |
| 1M ranks | The same with `fence`, and `--duration 5s --ranks 1000000 --brokers 64 --commit-rate 10000 --read-rate 100000` |
| Ensemble | `--workload ensemble --scale local --keys 200000 --duration 5s` |
| Local | `--workload jobs --scale local --keys 200000 --read-rate 0 --duration 5s` |
| Dense | `--workload jobs --scale dense --keys 2000000 --commit-rate 160000 --duration 5s` |
| Saturate | `--workload saturate --scale local --keys 200000 --duration 8s` |

| | 0.8.0 | Now | Goal |
|---|---|---|---|
| put, s | 2.27, 1.88, 2.36 | 2.34, 2.36, 2.49 | 2.5 |
| Other jobs' handoff p99, ms | 206, 197, 307 | 30, 28, 34 | 50 |
| fence, s | 2.11, 2.59, 2.43 | 2.21, 2.03, 2.14 | 1 |
| Other jobs' handoff p99, ms | 215, 238, 211 | 39, 45, 52 | 50 |
| 1M ranks, s | 9.2, 8.3, 7.9 | 6.4, 6.6, 7.1 | 5 |
| Other jobs' handoff p99, ms | 946, 717, 1,008 | 131, 118, 142 | 50 |
| Ensemble, start p99, ms | 42, 31, 33 | 32, 29, 36 | 50 |
| Local: p50, ms | 1.10, 1.18, 1.27 | 1.09, 0.99, 1.01 | |
| p99, ms | 2.3, 2.5, 5.2 | 2.9, 2.2, 2.8 | 3 |
| Cores | 5.3, 5.6, 5.9 | 5.9, 5.9, 5.9 | 3.2 |
| Dense: p50, ms | 11.0, 8.2, 8.2 | 7.5, 8.3, 11.3 | 5 |
| p99, ms | 55, 31, 35 | 32, 31, 41 | 15 |
| Saturate: commits/s | 397,000, 363,000, 318,000 | 232,000, 256,000, 274,000 | |
| Reads/s | 4.3M, 4.0M, 3.8M | 2.8M, 3.8M, 3.3M | |

The clear gain is the other jobs' tail. An exchange of 200,000 ranks is no faster, because the windows that protect the others pace it, and its sparse reads did not get cheaper.

## The loss in `saturate`

Three more pairs of 12 s gave 396,000, 389,000 and 347,000 commits/s for 0.8.0, and 312,000, 308,000 and 285,000 now, although the median commit is faster.

| Nodes, two runs of 12 s | Commits/s | A member's RSS, GiB |
|---|---|---|
| Before these changes | 380,000, 350,000 | 0.8 |
| With the larger history | 360,000, 357,000 | 3.6 |
| With fences, checkpoint runs and bulk reads | 390,000, 384,000 | 3.7 |
| With the first send windows for bursts | 362,000, 370,000 | 3.7 |
| With the relays' changes, scaled deduplication, the later windows and the new commit path | 297,000, 333,000 | 3.6 |

The guess was the page faults of the larger history, which the second row rules out. Most of the loss is in the last step, which was not divided further. Runs of 6 s were too noisy to show it.

## On a slower machine

Three alternating runs of the same commands and builds on an idle virtual machine with 32 EPYC cores. Its host starved the third pair.

| | 0.8.0 | Now |
|---|---|---|
| put, s | 4.43, 2.81, 5.75 | 3.46, 3.18, 4.28 |
| Other jobs' handoff p99, ms | 602, 220, 315 | 62, 52, 65 |
| fence, s | 3.62, 2.97, 5.42 | 2.56, 2.38, 3.06 |
| Other jobs' handoff p99, ms | 258, 253, 410 | 70, 54, 62 |
| 1M ranks, s | 13.9, 11.7, 16.7 | 7.8, 7.2, 8.5 |
| Ensemble, start p99, ms | 44, 51, 95 | 42, 44, 48 |
| Local: p50, ms | 3.20, 2.69, 2.91 | 2.65, 2.61, 3.10 |
| Dense: p99, ms | 111, 64, 146 | 733, 62, 1,614 |
| Saturate: commits/s | 219,000, 267,000, 208,000 | 218,000, 221,000, 161,000 |

`dense` collapsed in two of three runs, where its 160,000 commits/s are close to that machine's peak.
