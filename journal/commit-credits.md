# A congestion signal from the leader for small commits

## Problem

Each relay sizes its [send window](send-windows.md) from its own commit latency, which includes its write interval and its network. It also needs an estimate of its usual
rate, and a pause during elections. The leader knows its queue delay, so a signal from it might replace those heuristics.

## Options

The leader marks a reply as congested if 1,024 commits are open, and this one took clearly longer than the fastest of the last 5 to 10 s. Only brokers of revision 1 get the field.
The method is that of [replication-bytes.md](replication-bytes.md#method): simulated, on top of `4cd0c5a`, handoff p50 / p99 in ms.

| | Own latency | Signal: double or halve, least window 8 (`ecf882f`) | Signal: AIMD, least window 20 (`dc4e63f`) |
|---|---|---|---|
| Lines added, removed | | 92, 4 | 106, 4 |
| Healthy | 17.4 / 23.6 | 17.4 / 23.4 | 17.4 / 23.4 |
| Burst of 200,000 | 2.00 s, 32 / 47 | 2.38 s, 43 / 319 | 2.30 s, 26 / 43 |
| Leader's link 10% short: the first 3 s | 50 / 513 | | 20 / 576 |
| The next 3 s | 17 / 24 | | 17 / 24 |
| 3% short, two followers pause 3 s: catch-up | 2.3 s, 56 / 162 | | 2.3 s, 53 / 161 |
| Small scale: burst of 10,000 through 8 relays | 191 ms, 17 / 23 | 124 ms, 19 / 35 | 114 ms, 20 / 31 |
| Small scale: every machine adds 20 ms | 213 / 228 | 213 / 221 | |

At the small scale each variant fails three of the degraded cases: `leader-cpu`, `minority-cpu`, and `relay-cpu` (own latency) or `relay-link` (the signal).

Two controls for the large burst, with a warm-up of 1 s: AIMD with a least window of 8 gives 2.37 s, 27 / 146. Own latency with a least window of 20 gives 2.07 s, 32 / 55.
So the lower latency of `dc4e63f` comes from the signal. It leaves a tenth of the leader's link unused.

A credit that the leader computes for each relay was not built. It would need each relay's demand, which only that relay's queue shows.

## Wrong guesses

- **That a shared signal needs no tuned least window.** With 8, other jobs' p99 is three to seven times higher. A relay needs about 10 open commits for the usual load alone,
  and doubling or halving never makes unequal windows converge.
- **That the signal deletes code.** Fetches and members of release 0.3.0 give no signal, so the latency rule and the usual rate stay. During an election no leader can
  send one, so the pause stays too.

## Choice

The relay's own latency. The signal is another point on the same trade-off: 6 ms less for other jobs in a large burst that takes 15% longer, and a faster small burst at a
higher p99. It is a second controller beside the first, and not a replacement.
