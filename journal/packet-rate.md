# The packet rate at the leader

## Problem

With the tree off the Go heap, `jobs` at the peak rates on real machines had a handoff p50 of 30 to 40 ms, against 10.6 ms when idle. A commit spent about 15 ms
inside the leader, whose syncs took 1.4 ms and whose apply worker had no backlog. `ss` showed why: the round trip of the leader's connections had risen from
3 ms to between 9 and 13 ms. The leader received 39,000 packets a second, nearly one for each commit, and sent 24,000. A commit crosses
that queue four times.

## Options

Five members, and 64 relays with 7 children each on 32 machines, all with 8 vCPUs. 3M keys, 40,000 commits/s and 2M reads/s. Each row is one run of 9 to 12 s, so
p99 is mostly noise. An interval is the least time between a connection's small writes. Rows with * used CUBIC in place of the machines' BBR.

| Route of commits | Interval at relays | At members | Packets/s into the leader | Into a follower | Handoff p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Leader | | | 39,000 | 32,000 | 40, 39, 30 | 82, 139, one machine overloaded |
| Leader | 1.5 ms | | 33,000 | 13,000 | 29 | 59 |
| Leader | 3 ms | | 27,000 | 8,000 | 26, 25* | 59, 49* |
| Leader | 3 ms | 1 ms | 25,000 | 7,500 | 26* | 121* |
| Leader | 3 ms | 2.5 ms | 24,000 | 7,500 | 25* | 45* |
| Leader | 5 ms | 1 ms | 21,000 | 5,500 | 23* | 57* |
| Parent | | | 23,000 | 40,000 | 28 | 85 |
| Parent | 1.5 ms | | 24,000 | 15,000 | 23 | 72 |
| Parent | 1.5 ms | 1 ms | 17,000 | 16,000 | 19* | 42* |
| Parent | 1.5 ms | 2.5 ms | 13,000 | 14,000 | 22* | 47* |

## The first choice

A relay writes to its follower at most once in the connection's least round trip, and to the leader once in four, up to 5 ms. The least round trip was about 1.2 ms there. On
loopback the interval is too short to apply, and an idle connection writes at once.

- **Commits still go straight to the leader.** The parent route had the best p50, but it makes every commit wait for one follower, and [hedged
  reads](lagging-members.md) need the link to the leader.
- **Members do not coalesce.** On the direct route it removed a tenth of the packets, and it could hold back the notice that precedes a large batch.
- **The congestion control is the system's.** BBR cut the window of all the leader's connections to 4 packets at once, as it does for 200 ms in every
  10 s. The runs do not show that this moves p99.

## The cost of a round trip

At full scale that choice left a commit at 33 ms. So a synthetic client loaded one idle 8-vCPU machine with requests and replies, for 1.4 s a row, and another machine timed 16-byte round trips to it.

| Peers | Requests/s | Bytes in, out for each | Output, MB/s | Round trip p50, ms | p99, ms |
|---|---|---|---|---|---|
| None | | | | 3.1 to 3.9 | 5 to 7 |
| 64 | 6,000 | 64, 64 | 0.4 | 3.2 | 6 |
| 64 | 13,000 | 64, 64 | 0.8 | 4.0 | 8 |
| 64 | 20,000 | 64, 64 | 1.3 | 8.0 | 19 |
| 64 | 30,000 | 64, 64 | 1.9 | 10.4 | 29 |
| 4 | 20,000 | 64, 64 | 1.3 | 3.6 | 6 |
| 4 | 2,000 | 64, 70,000 | 140 | 3.2 | 5 |
| 64 | 9,000 | 2,000, 8,000 | 72 | 3.8 | 9 |
| 64 | 18,000 | 1,000, 4,000 | 72 | 8.5 | 16 |
| 64 | 18,000 | 1,000, 64 | 1.2 | 6.7 | 16 |

On a host without steal time, bytes cost nearly nothing, and neither do packets to a few peers, which the tunnel probably batches. **Exchanges with distinct peers cost, from about 13,000 a second.** 64 relays
at 5 ms make 12,800, and pure TCP acknowledgments add a fifth. Raft's own messages go to four peers, so having fewer of them cannot help.

## The second comparison

One binary changed variants every 4 s, at 40,000 commits/s over 2M keys, so each variant has three or four intervals of one run. Times are milliseconds.
Cluster A had 64 machines with a relay and 3 children each, and 800,000 reads/s. Its commit times are means.

| Cluster A | Handoff p50 | p99 | Commit at the relay | In the leader | Round trip to the leader |
|---|---|---|---|---|---|
| 5 ms to the leader | 32, 35, 30 | 73, 67, 69 | 24.9 | 13.7 | 6.6 |
| 9 ms, and 3 ms to the follower | 32, 24, 26 | 78, 56, 64 | 19.3 | 9.0 | 3.8 |
| 7 ms and 3 ms; an entry every 2 ms; Raft's acknowledgments on the appends' connection | 34, 22, 26 | 78, 56, 71 | 19.1 | 9.5 | 4.0 |
| Through the follower, coalesced at each hop | 28, 25, 22 | 165, 120, 121 | 22.4 | 7.6 | 2.4 |
| The same with [copies](batch-copies.md) | 34, 27, 21 | 72, 77, 86 | 22.1 | 11.3 | 3.0 |

Cluster B had 4,000 spread brokers on 250 machines of one or two cores, and 166,000 reads/s. Its commit times are p50 and p99. Its small machines set the handoff's p99, which was 97 to 163 in all rows.

| Cluster B | Handoff p50 | Commit at the relay | In the leader | Round trip to the leader |
|---|---|---|---|---|
| 5 ms to the leader | 39, 39, 32, 35 | 23.6, 62 | 11.3, 40 | 5.8 |
| 0.4 of the commit latency | 34, 33, 31, 33 | 19.4, 42 | 9.0, 19 | 4.1 |
| 0.6 of it | 32, 39, 31, 31 | 19.2, 43 | 7.6, 18 | 3.4 |
| 0.4; an entry every 2.5 ms; acknowledgments as above; 2.5 ms to the follower | 33, 34, 33, 33 | 19.2, 37 | 9.1, 18 | 3.9 |
| 0.4; CUBIC; hedges after a quarter of the commit latency | 32, 32, 34, 33 | 19.7, 42 | 9.2, 19 | 4.2 |
| Through the follower, with copies of batches from 4 KiB | 29, 28, 31, 32 | 16.2, 41 | 8.7, 15 | 2.5 |

In the second row of B, a handoff's 33 ms were about: 4 of waiting for the relay's next write, 6 to the leader and back, 6.4 for a majority (a round trip of 4.1 and a sync of 0.7),
2.6 of batching and apply in the leader, 3.6 for the read at a follower, and 10 for two round trips between a leaf and its relay, with the generator's lateness. The first two and the last are differences of medians.

## Choice

A relay writes to the leader **once in half of its recent commit latency,** but at least once in 8 least round trips and in 12 ms. The leader's packet rate thus falls when its network
starts to queue, whatever the speed of that machine. On a LAN with a round trip of 50 µs the interval is at most 0.4 ms, and on loopback there is none.

- **The route through the follower is for bursts only.** It was 3 ms faster in B and 3 ms slower in A, where a follower had 1.3 cores of steal time, and it makes a follower's failure delay commits.
- **Fewer entries, fewer acknowledgments, CUBIC and earlier hedges gained nothing measurable.** They were switches of a few lines, and are not in the tree.
- **Fewer packets between relays and leaves:** not built. A leaf sends about 100 requests a second, so there is nothing to merge without a delay of 10 ms.
