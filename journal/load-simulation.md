# A simulator with resources

## Problem

Release 0.3.0 had two slow periods at full scale that nobody could explain. Six controllers reacted to commit latency and also changed it, and the fault simulation has no
bandwidth, so no test could see them. These are the measurements of 0.3.0 from which the work on 0.4.0 started. Handoffs are p50 / p99 in milliseconds, from single runs.

| Where | Condition | Result |
|---|---|---|
| 69 machines | Idle; peak | 12 / 38; 26 / 102, and 48 to 317 by 10 s |
| | A follower with 4.4 of 8 cores stolen | 40 / 160. It kept its 15 relays |
| | The leader's link capped near its need | 110 / 178 to 463. Relays herded: 39, 23, 0 and 0 |
| | 20 ms added at the leader | 326 / 1,057. It stayed the leader |
| | Cold caches | 488 reads timed out behind one starved relay |
| 13 machines, 5,000 commits/s | Healthy | 11 / 22 |
| | 30 ms added at a relay; at the leader | p99 85; 72 / 87 to 131 |
| Prototype simulation | The leader's link 8% short | 130 / 205 for good: the route switch started only at 96 open commits |
| | 3% short, and two followers pause | Their lag grows for good: the pacer learned congestion as its baseline |
| | A follower 250 ms behind, and one stall of the leader | p99 stays at 262: commits on the slow route kept the route switched |
| Real processes | 20% spare, and two followers pause | 3.7 s behind after 80 s: abridged appends outlived their copies |
| | Slow links between followers | Every commit 3 to 36 times slower: appends waited behind a missing copy |
| | 16 MiB values; 100,000-key commits | Other jobs' p99 606; p50 3 to 20 s with 8,000 failures |

Fewer hops did not cure the tail there: direct token reads gained 3 ms at p50, and nothing at p99.

## Model

A machine has one first-in, first-out link of 200 MB/s, 40 µs for each packet in each direction, and a core for each loop. A round trip is 1.2 ms plus exponential delays, a sync 0.7 ms, and
a commit 2 µs plus 1 µs a key. The simulator and its tests were committed before the design, at c44952b.

| 0.3.0's flow control | Simulated | Measured on machines |
|---|---|---|
| Healthy, 8 relays | 14 / 20 | 11 / 22 |
| Healthy, peak | 19 / 26 | 26 / 102. The model has no steal time |
| A relay's delay | p99 95 with 20 ms | 85 with 30 ms |
| The leader's delay | p99 64 with 20 ms | 87 to 131 with 30 ms; the 1,057 at peak was not examined |
| 3% short, and two pauses | 1.2 s behind after 10 s, calls unanswered | |
| Lagging follower and one stall, peak | p99 276 afterwards; 25 with the new design | |
| 16 MiB values; largest commits | p99 94; most handoffs unanswered | 606; seconds |

Two loops were **not reproduced** at the small scale, because its relays rarely have 96 commits open: the slow links between followers, and the catch-up with 20% spare. Their tests pass with
either design there, and were not run at peak with the old one. The latch needs `-peak`. A follower with a limited input has no test.

With the new design, 60 seeds of the search pass, and so do all tests with three members.

## Mistakes in the model

Each first looked like a fault of the design.

- **Scaling the links down with the load.** At 10 MB/s, a credit of 16 KiB for four followers is 6 ms, so sizes in bytes meant something else. Only the tests of a short link scale it now.
- **One queue for bytes and for packets.** Small packets then took 12% of a limited link, which turned 20% of spare bandwidth into a lasting overload.
- **No backpressure from the receiver.** Four followers that forwarded 16 MiB each queued 70 ms in front of the leader.
- **Charging a 16 MiB frame to one batch.** Real loops read it in pieces.
