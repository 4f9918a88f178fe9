# Workloads for slow machines and heavy users

The benchmark could kill a node but not slow one, and a slow interval at `full` left no record of its cause.

## Choices
- **Delay and bandwidth** use the fault suite's proxies, which moved to `devcluster`. Its rules limit each connection, so a node with
  many connections was hardly limited. Each node now has one output queue. Data that need not wait is written by the goroutine that read it.
- **Slow syncs** use `DiskDelay` of the mutation build, because 0.3.0 has it too. The delay is 4.5 times the measured mean sync, for each of
  the write and the fsync. Measured: 0.56 to 6.09 ms on a follower, and 0.50 to 5.28 ms on the leader. Each run reports what it achieved.
- **The timeline** has its own histogram, with 16 buckets for each power of two, since each of 32 shards keeps one for each metric and second.
  A result file without the ledger took 79 KB for 61 s. One of 48 s with a scrape of 6 nodes each second took 133 KB.
- **The heavy user's 200 connections** commit one shared list of keys with 20 B values. Distinct lists with 150 B values would take over 3 GB in the generator.
- **`saturate`** counts the followers' catch-up time in the phase, and does not reject the run.

## First figures of 0.3.0
Single runs at `small` on a busy machine, with phases of 2 s (`degraded`) and 5 s (`noisy`). They show that the workloads
reproduce the problems, and are no baseline.

| Phase | Handoff p99, ms | Read p99, ms |
|---|---|---|
| Healthy | 4.9 | 2.1 |
| Relay: delay, CPU, bandwidth | 87, 38, 610 | 43, 32, 352 |
| Follower: delay, CPU, bandwidth | 13, 12, 25 | 29, 32, 623 |
| Leader: delay, CPU, bandwidth | 49, 45, 163 | 3.4, 7.5, 7.8 |
| `noisy`: none, values, batches, scans, storm | 18, 1,188, 2,392, 31, 58 | 7.8, 70, 729, 17, 34 |

In the 10 s around the start of `batches`, the generator's lateness had a p99 of 516 ms. The heavy user shares its process, and sends 200 commits at once.
