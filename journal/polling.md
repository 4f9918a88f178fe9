# How a busy loop waits

## Problem

In a process with several Ps, a loop that parks in Go's network poller wakes two threads for each event: the one that runs the batch, and a
spinning one that then takes over the poller. That one is woken again by every event that arrives during the batch, and by every event that a polling loop
would have found by itself. This is why polling inside the parked loop had gained nothing.

## Choice

A busy loop can leave Go's poller and wait in a raw `ppoll`, which keeps its P. [wakeups.md](wakeups.md) shows that this is the worst design for an idle
process, so the loop parks again when its rate of batches falls. On a machine without jobs it first polls for 200 µs.

A shortage of cores is measured and not configured. The polling thread yields between attempts, and a yield that ran another thread suspends polling, at first for 50 times
its duration. A CPU quota lowers GOMAXPROCS, and below four Ps the loop always parks.

## When to stop polling

That rule was replaced. A dedicated relay with 108 children was measured on 8 cores that its leaves, a member and the generator also used ([relay-cost.md](relay-cost.md) has the method).

| Rule | Machine | Handoff p99, ms | Without polling | Relay's cores, and without polling |
|---|---|---|---|---|
| 50 times the displacement | A | 10.2, 5.6, 7.2 | 4.7, 6.4, 2.6 | 0.47 to 0.76, and 0.29 to 0.34 |
| The same, without the yield | A | 7.8, 8.6 | | 0.65 to 0.76 |
| **The square: 1 s for 1 ms, and 2.5 ms for 50 µs** | B | 7.4, 7.1, 7.7 | 6.9, 6.4, 9.1 | 0.64 to 0.72, and 0.60 to 0.62 |

The linear rule let the loop lose 2% of its time in whole time slices. With the square, that relay seldom polled even on all 32 cores of B, and its handoff p50 was the same 2.6 ms as without.
The probable cause is that the kernel runs a child that was woken over loopback on the waker's core. So **polling has shown no gain for a relay,** and one on a machine of its own was not measured.

## Blocking without polling

A relay that is not dedicated used to block on its thread without polling. It now parks. These are handoff p50 / p99 in ms, by the method of
[commit-path-owner.md](commit-path-owner.md), on 32 cores with a floor of 0.82 ms. The variants ran in a fixed order, so a drift of the machine is not excluded.

| Relays | Members' Raft loop | Runs |
|---|---|---|
| Block | Polls | 3.54 / 7.0, 3.01 / 12.5 |
| **Park** | Polls | 2.83 / 5.9, 2.77 / 6.2 |
| Poll | Polls | 2.78 / 6.5, 2.73 / 6.0 |
| Block | Parks | 3.60 / 8.7, 3.26 / 6.7 |
| Poll, without the yield | Polls, and so do the frontends, on 4 more Ps: 6.1 cores, not 3.7 | 2.51 / 7.5, 2.32 / 7.6 |

A Raft loop that only blocked also had a higher p50 and p99 than one that parked, in four of four pairs on shared cores. The cause was not traced. Two further rules were not kept:

- Polling only while `/proc/stat` shows half of the allowed CPUs idle, sampled twice a second. On 32 and 16 cores, p99 was 23, 28, 8.6, 9.4 and 9.0 ms with it, and 7.0, 12.5, 4.2, 3.0 and 4.6 ms without.
- Parking while polling is suspended. Three pairs on a busy machine showed no gain: p50 was 4.3, 5.0 and 2.2 ms with it, and 1.6, 4.2 and 2.5 ms without.
