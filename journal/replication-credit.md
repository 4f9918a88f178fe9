# Credit for background streams

## Problem

The catch-up pacer capped a rate, learned congestion as its baseline, and did not apply to the last 16 to 32 MiB of the log. Batch copies made replication wait for a third machine.
f6349b5 deleted both, with the route switch. [replication-bytes.md](replication-bytes.md) weighs what that costs a burst.

## Choice

One credit of bytes in flight, which follows the latency of small commits, serves lagging followers, checkpoints and [large commits](staging.md). A window clocks itself, so a wrong one cannot build an unbounded queue as a wrong rate does.

Appends are held between Raft and the link. Raft's storage interface does not say which follower asks for entries, and to Raft a held append is only a delay. A follower that has what was committed a tick ago never enters that code.

Two of five followers pause for 2 s at peak, in the simulation:

| Spare bandwidth | Catch-up | Least possible | Handoff p50 / p99 meanwhile, ms |
|---|---|---|---|
| 100% | 0.9 s | 0.9 s | 25 / 35 |
| 20% | 5.7 s | 4.8 s | 40 / 220, with one handover |

## Wrong guesses

- **Growing the credit whenever a stream has used it up.** A paused follower uses it up and delays nothing, so the credit reached 16 MiB, and the follower's return queued 380 ms. Only bytes that were sent count now.
- **Guaranteed bytes that accumulate,** and one free append in each tick. Both were bursts or rates above the log's own.
- **A voter that answers heartbeats is current.** One with a stalled disk is not, and commits then waited for the paced follower. [flow-safety.md](flow-safety.md) has that.
- **Lowering the credit only after two late samples** (ceb31ae). On 20 machines, a writer of 16 MiB values kept 40% of its rate in place of 27%, and other jobs' p99 rose 2.6 times in place of 1.6. Neither
  meets both goals, so the one that protects other jobs stays. These are single runs.

## A wider margin for large commits

Jitter was only part of the 27%. Fragments and small commits pass the same link, loop and disk in order, so a stream gets about the part of their time that it adds
to the latency. The credit settles where 30% of the samples are late. A margin of 1.5 therefore leaves about a third, and jitter uses up some of that.

Large commits now get a margin of 3, unless a follower is catching up. Replication is only a part of a handoff, so its p99 rises less. Four writers of 16 MiB values
in the simulation, one seed: their commits in 3.2 s, and other jobs' handoff p99 as a multiple of their own. `BenchmarkLargeValues` in `internal/harness/loadsim` has these networks.

| Links | Alone | Margin of 1.5 | Margin of 3 |
|---|---|---|---|
| 200 MB/s, steady | 7 | 7; 1.7 | 7; 2.5 |
| 200 MB/s, jitter and stalls of the leader | 7 | 4; 1.3 | 6; 1.5 |
| 1 GB/s, the same | 14 | 7; 1.1 | 11; 1.4 |

On a steady link that is already full, the wider margin costs latency and gains nothing. The simulation reproduced a loss to 50%, and not to 27%.

## Send windows

A burst of 200,000 commits at peak, in the simulation. Other jobs' handoffs are p50 / p99 in milliseconds.

| A relay's least window; latency at which it shrinks | Burst | Other jobs |
|---|---|---|
| 0.3.0, with copies: 128; twice the least, plus 15 ms | 0.8 s | 53 / 92 |
| The same with plain Raft | 2.0 s | 107 / 149 |
| 32; the same | 2.1 s | 57 / 84 |
| 32; twice the least, plus 2 ms | 2.1 s | 29 / 41 |
| **32; 1.25 times the median** | 2.1 s | 32 / 45 |

The median was chosen because the least latency on real hosts is far below the usual one. [commit-credits.md](commit-credits.md) tried a signal from the leader in its place.
