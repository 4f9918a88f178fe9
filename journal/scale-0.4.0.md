# Runs at full scale for 0.4.0

Two clusters of 69 machines. [docs/scale.md](../docs/scale.md) has the method, and the results of the second, at commit `a5ae636`.
Latencies are handoff p50 and p99, in milliseconds.

## The first cluster

3M keys, 30 s of `jobs` for each build in turn, then `exchange`. Steal time was about 17%.

| Build | `jobs` | Failures | `exchange` |
|---|---|---|---|
| 0.3.0 | 35, 1,729 | 55,833 | Timed out |
| The new flow control | 29, 155 | 0 | 8.6 s |
| With [the changes to wide reads](exchange.md#the-reads-for-040) | 21, 145 | 0 | 5.3 s |
| That, with a relay's hold cut to 50 µs | 23, 163 | 0 | |

- **The hold is not the limit.** Removing it gained nothing.
- **The hosts set much of the tail.** In the third run, the quietest quarter of the machines had 18 and 50. The worst quarter, with 38% steal time, had 31 and 114.
  A leaf can leave a slow parent, but a client cannot leave its own machine.
- The leader spent 5.6 ms on a commit: 0.7 in its queue, 4.0 in replication and 1.3 in apply.

## The second cluster

50M keys. Five minutes of `jobs` for each build, once, the new one first.

| Build | Idle | `jobs` | p99 of 10 s intervals | Read p99 | Failures |
|---|---|---|---|---|---|
| 0.4.0 | 13, 34 | 26, 90 | 48 to 160 | 28 | 0 |
| 0.3.0 | 16, 48 | 29, 154 | 72 to 369 | 55 | 0 |

The worst machine's steal time was similar in both. The hosts drift, so one pair is weak evidence.

Intervals of the new build with a p99 above 100 ms:

| Seconds | p99 | What the timeline shows |
|---|---|---|
| 10 to 20 | 100 | The end of the warm-up. Lateness p99 8 ms |
| 100 to 120 | 125 to 143 | Commit p50 rose from 18 to 24 ms. The cause was not found |
| 120 to 160 | 129 to 160 | The worst machine's steal time was 66 to 69%. Lateness p99 rose from 5 to 14 to 21 ms, and read p99 doubled. Commit p50 did not rise |
| 220 to 240 | 104 to 135 | Only commits were slow. The cause was not found |

## Open

1. **A commit takes 19 ms at p50 at peak, and 8 when idle.** The leader accounts for 6. The rest is on the way through the relay and back.
2. **Brokers keep moving on such hosts:** about 11,000 moves in 280 s, which is one in 100 s for each broker. There were also two changes of leader.
   It is not known how many of them gained anything.
3. **The onset of a slow leader costs 0.9 s at peak,** against 0.12 s on 20 machines, although the handover starts after 0.75 s and takes 54 ms.
   The members logged their slowest requests after the handover, while the new leader was also finishing a full checkpoint. The cause was not traced further.
4. **`exchange` spends 2.3 s before the release.** With the roofline of the reads, the goal of 3 s needs that below 1.8 s.
5. Three alternating runs, and the runs that docs/scale.md lists as not measured.
