# What the fixes after release 0.4.0 cost in speed

Each bug's entry records its cost in availability, space and formats. This one has the timings.

## All fixes, up to release 0.8.0

80d6c7f (0.4.0) and c9e5284 ran alternately, three times each, on a fresh virtual machine with 32 cores of an AMD EPYC. Nothing was tuned. The figures are in the order of the runs.

```sh
rootcast-bench run --workload jobs --scale local --warmup 3s --duration 10s    # and saturate
```

| Figure | 0.4.0 | With the fixes |
|---|---|---|
| Waits for the host's CPUs, s | 34.7, 3.3, 1.7 | 3.6, 1.1, 0.6 |
| `jobs`: handoff p50, ms | 3.29, 3.01, 3.07 | 3.26, 3.13, 3.02 |
| `jobs`: handoff p99, ms | 7.39, 6.01, 6.46 | 6.40, 6.50, 6.21 |
| `saturate`: commits a second | 203,185, 250,229, 243,844 | 245,338, 259,907, 252,790 |
| `saturate`: reads a second, millions | 1.78, 2.21, 2.41 | 2.16, 2.43, 2.53 |
| `saturate`: handoff p50, ms | 34.6, 30.7, 30.9 | 31.0, 29.6, 29.1 |
| `saturate`: handoff p99, ms | 89.1, 70.1, 69.6 | 74.2, 84.5, 80.4 |

`jobs` and the rates show no cost. In the two pairs with a quiet host, the handoff p99 of `saturate` was 20% and 15% higher. Each of those runs has only about 480 handoffs.
No run had a failed call or a wrong answer. These workloads do not use the Redis gateway.

## Padded log frames, and the barriers' records

80d6c7f (0.4.0) and 5bc4123 ran alternately, three times each, on a fresh virtual machine with 32 cores of an AMD EPYC. The figures are in the order of the runs.

```sh
rootcast-bench run --workload jobs --scale local --warmup 2s --duration 6s
go test ./internal/member -run '^$' -bench 'BenchmarkCommit/outstanding=(1|64)$/value=75/leader' -benchtime 3s
go test ./internal/state/statemachine -run '^$' -bench LargeBarrier
```

| Figure | 0.4.0 | With the fixes |
|---|---|---|
| Commits a second, 1 outstanding | 1,426, 1,388, 1,268 | 1,390, 1,263, 1,265 |
| Commits a second, 64 outstanding | 35,315, 35,863, 32,004 | 29,438, 34,504, 31,615 |
| A large barrier in the state machine, ms | 23.9, 26.0, 33.8 | 33.7, 26.4, 27.7 |
| `jobs`: handoff p50, ms | 4.54, 3.65 | 4.25, 3.36 |
| `jobs`: handoff p99, ms | 20.99, 8.13 | 10.30, 6.62 |

The members committed less in each of the six pairs, by 0 to 17%, and the medians are 9% and 11% lower. The runs of 0.4.0 alone differ by 12%, so the size of that cost is uncertain.
`jobs` shows none. The host took 6 to 9% of the CPU time in its first pair, and the output of its third pair was lost.

## The fixes of release 0.6.0

2e61c03 (0.5.0) and 7ce2a3f ran the same way. That has the changes to the members, brokers and Go client, but not most of those to the Redis gateway.

```sh
rootcast-bench run --workload jobs --scale local --warmup 2s --duration 6s    # and saturate
go test ./internal/member -run '^$' -bench 'BenchmarkCommit/outstanding=64$/value=75/leader' -benchtime 2s
```

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| Members alone, 64 outstanding: commits a second | 27,958, 30,629, 32,955 | 26,582, 29,999, 30,448 |
| The same: p99, ms | 4.8, 3.7, 3.8 | 6.6, 6.1, 5.5 |
| `jobs`: handoff p50, ms | 4.48, 4.38, 3.33 | 4.08, 3.38, 3.23 |
| `jobs`: handoff p99, ms | 20.6, 10.9, 6.8 | 12.9, 7.1, 6.5 |
| `saturate`: commits a second | 167,144, 229,295, 231,610 | 177,591, 230,045, 208,901 |
| `saturate`: reads a second, millions | 1.18, 1.73, 1.92 | 1.01, 2.08, 1.58 |
| Waits for the host's CPUs, s | 90, 44, 11 | 92, 9, 26 |

The members alone committed 2 to 8% less in each pair, and their p99 was about 2 ms higher in each. The cause was not isolated. The other figures follow the waits for the host, and show no cost.

The Redis gateway, at 2e61c03 and 72bdf51, with `rootcast dev --brokers 1` and `redis-benchmark -c 50 -r 10000`. The figures are thousands of commands a second.

| Command | 0.5.0 | With the fixes |
|---|---|---|
| `SET`, 100 bytes | 16.2, 20.4, 20.3 | 18.9, 20.2, 20.1 |
| The same, `-P 16` | 163, 211, 214 | 210, 209, 207 |
| `GET`, 100 bytes | 47.2, 46.6, 52.4 | 52.1, 51.1, 52.5 |
| The same, `-P 16` | 678, 727, 771 | 724, 707, 752 |
| `SET`, 4 KiB | 13.1, 14.5, 15.1 | 14.7, 15.1, 15.0 |
| `GET`, 4 KiB | 22.4, 23.8, 25.9 | 22.1, 21.9, 22.4 |

Only `GET` of 4 KiB was lower in each pair, by 1 to 13%. Its reply can now be copied once more.

2e61c03 and f0917a2, which has the later changes to reads, listings, barriers and the gateway, show no cost either.

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| `jobs`: handoff p50, ms | 3.26, 3.28, 3.28 | 3.21, 3.55, 3.29 |
| `jobs`: handoff p99, ms | 8.16, 6.50, 6.05 | 6.24, 7.33, 6.56 |
| `saturate`: commits a second | 227,574, 218,567, 220,087 | 249,948, 228,583, 253,248 |
| `saturate`: reads a second, millions | 1.76, 2.04, 1.90 | 2.03, 1.94, 2.22 |
| `SET`, 100 bytes, thousands a second | 18.6, 18.9, 18.7 | 18.9, 18.5, 18.9 |
| The same, `-P 16` | 197, 209, 208 | 201, 199, 215 |
| `GET`, 100 bytes | 43.6, 47.7, 44.5 | 46.1, 44.6, 43.8 |
| The same, `-P 16` | 581, 618, 626 | 648, 594, 639 |
| `rootcast list --latest` of 400,000 keys, s | 0.41, 0.36, 0.38 | 0.41, 0.34, 0.39 |

## The fixes of release 0.7.0

6027d1d (0.6.0) and 89b2d3d ran the same commands in turn. The host was busy, so a cost below about 15% would not show.

| Figure | 0.6.0 | With the fixes |
|---|---|---|
| Waits for the host's CPUs, s | 218, 173, 125 | 69, 72, 285 |
| `jobs`: handoff p50, ms | 28.0, 8.2, 5.9 | 3.7, 4.3, 10.1 |
| `jobs`: handoff p99, ms | 532, 20.9, 14.9 | 12.9, 11.2, 35.3 |
| `saturate`: commits a second | 89,589, 146,418, 162,114 | 166,400, 213,877, 100,497 |
| `saturate`: reads a second, millions | 1.38, 1.13, 1.32 | 1.01, 1.18, 0.73 |
| Members alone, 64 outstanding: commits a second | 25,968, 25,653, 28,950 | 28,385, 26,644, 17,255 |
| A large barrier in the state machine, ms | 35.5, 35.1, 40.1 | 36.2, 37.1, 40.5 |
| `SET`, 100 bytes, thousands a second | 17.7, 17.2, 17.1 | 16.5, 16.3, 9.1 |
| The same, `-P 16` | 194, 190, 160 | 164, 177, 86 |
| `GET`, 100 bytes | 41.5, 42.9, 35.8 | 35.8, 37.4, 18.0 |
| The same, `-P 16` | 579, 503, 477 | 458, 532, 356 |

In the first two pairs, the gateway was 5 to 21% slower in seven of eight figures, although its host was quieter. It now reads the clock and takes a lock at each wakeup.
