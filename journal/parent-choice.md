# Choosing a parent, and hedging

## Problem

One relay of 62 touches 3% of the handoffs, and one follower a quarter. A broker left a parent only if it was silent or lagged by 400 ms, so a merely slow one set the p99.
[load-simulation.md](load-simulation.md) has the figures.

## What to compare

| Option | Verdict |
|---|---|
| The parent's latency against its own past | Rejected on paper: a slowdown of everything moves everyone, and a parent that is slow from the start looks normal |
| Load that the parent reports | Not built. A starved process cannot report the time in which it does not run, nor its network's delay |
| A Latest confirmation through each path | Rejected on paper: 4,000 leaves would keep the leader confirming, and the shared part of the path hides the difference |
| One empty read to every alternative at the same moment | **Chosen.** Whatever is common cancels out, and 0.3.0 answers it too |

The parent is probed on a second connection. On its working link the probe would wait behind the broker's own replies, and any idle link would look better.
The price is four connections for each leaf in place of one.

## Hedging, moving, or both

Simulated with 8 relays, one seed. Handoff p99 / read p99 in milliseconds; healthy is 18 / 8. Each variant is f6349b5's design with one line removed: the
call of `dialFasterParent`, or the success of `TakeHedge`.

| Slowdown | 0.3.0 | Only hedges | Only moves, first 3 s | Both, first 3 s | Both, later |
|---|---|---|---|---|---|
| Relay, 20 ms | 95 / 46 | 93 / 46 | 55 / 45 | 53 / 22 | 19 / 8 |
| Relay, 10 ms in 40 | 46 / 32 | 44 / 33 | 43 / 32 | 34 / 13 | 19 / 7 |
| Relay, link at 90% | Unanswered | Unanswered | 121 / 80 | 54 / 25 | 19 / 8 |
| Follower, 20 ms | 24 / 26 | 36 / 26 | 34 / 25 | 34 / 25 | 19 / 8 |
| Follower, link at 90% | 24 / 240 | Unanswered | 45 / 36 | 94 / 74 | 18 / 7 |

A budget of 4% cannot cover a parent that is slow for every request, so moves do the work. Hedges shorten the time until a move, since a won hedge starts a round. **Both are kept.**
0.3.0's unbudgeted hedges to the leader protected handoffs behind a slow follower better in the first seconds, and other reads never.

On 20 machines with 15 relays, `jobs` at 5,000 commits/s alternated between builds, 20 s each. Steal time was 4 to 20% and set the tail, so this ranks little.

| Build | Handoff p50 | p99 | Generator lateness p99 | Brokers' CPU seconds |
|---|---|---|---|---|
| 0.3.0 | 20, 26, 17, 23, 22 | 71, 56, 73, 56, 109 | 5 to 25 | 108 to 114 |
| Both | 19, 24, 16, 13, 13 | 67, 71, 46, 47, 63 | 7 to 14 | 117 to 120 |
| Only moves | 18, 21, 16 | 68, 72, 83 | 11 to 18 | 119 to 122 |
| Only hedges | 21, 17, 16 | 88, 133, 72 | 14 to 34 | 116 to 118 |

Brokers took 10% more CPU time there, mostly without hedges, which points to the rounds. After the first change below, they took 0 to 7% more at full scale. The small cluster was not measured again.
CUBIC in place of BBR changed nothing: p99 59 and 61, against 75 and 63.

## Wrong guesses

- **Repeating rounds while the parent has lost one of the last four.** On noisy hosts that seldom ends. Rounds now continue only while an alternative leads in a third of them.
- That made detection slow: a parent that runs 10 ms in 40 passes a third of the single rounds, and some children stayed for 5 s. **Starting a round at a late reply made it worse,** 10 failures of
  16 in place of 5, because the parent has just run when its reply arrives. With a random delay before that round, 24 of 24 pass.
- **Removing all lag timers.** Leaving a stopped follower went from 200 to 500 ms, so the rule for a silent one is back.
- **Returning after 5 s.** In two minutes at full scale, leaves left a slow relay 5,900 times and returned 4,500 times, start-up included. The delay is now 20 to 60 s.

## Open

- A leaf's probe does not see its relay's own path to the leader, nor the relay's fetch queue.
- A duplicate commit is dropped at apply, after it was replicated. The budget bounds that at 4% of the log.
- On hosts with heavy steal time, brokers keep moving: 1,200 moves among 239 brokers in 13 minutes, which included 15 injected slowdowns. Each move empties a leaf's cache.
