# Wide reads of many leaves at once

## Problem

After a start of 1M ranks, each of a relay's 109 leaves reads 12,000 addresses: 380 MB from one relay. [Other jobs' replies waited behind them](exchange-reads-at-12000.md).
On 12,100 brokers, three of six starts also took 45 to 60 s, because two of those keys had one fingerprint.

## Where the time goes

A program that is not in the repository ran only the reads, on real processes on 8 shared Xeon cores. Its client checks 8 bytes of each value. The bound is what `perf` gave to system calls, TLS and copies, and in a member also the tree.

| µs of CPU for each key read | Client | Leaf | Relay | Member | Leaves' page faults | Cores busy |
|---|---|---|---|---|---|---|
| 16 leaves that each read 250,000 of 1M keys | 0.9 | 2.3 to 2.8 | | 1.3 to 2.0 | 290,000 | 6.3 of 8 |
| Bound | | 1.0 | | 1.1 | | |
| 109 leaves of a relay, 13,400 keys each | 1.0 | 3.7 to 3.8 | 0.5 | 0.3 | 950,000 | 6.0 of 8 |
| Bound | | 1.3 | 0.3 | | | |

**With few large leaves, the reads compute.** In `exchange` on 16 cores, 11 to 14.6 were busy during them. The leaves' windows held 800 to 3,000 keys, and a fetch took 1 to 15 ms, so they left no core idle that had work.
The generator's ranks take 1.5 µs a key. A leaf's profile is flat: storing 17%, lookups 9%, the index of fetches 10%, and no function above 7%. Tree lookups are 47% of a member's.

**In the target's shape, they wait for links.** On 12,100 brokers the followers send their 4.3 GB as fast as [plain TCP](where-the-time-goes-0.9.0.md). Page faults were 39% of a leaf's CPU time, and half of them were in the cache's index.

## Changes

| Change | Its own effect |
|---|---|
| A repeated fetch's reply is merged with the cache, if both are of one version | Eight leaves read 3,000 keys with two colliding pairs: the member served 72,165 keys, and now at most 3,300. On 12,100 brokers such a start took as long as the others |
| The cache's index grows with its content | A leaf's page faults fell from 8,200 to 4,200. With the next row, its CPU time fell from 3.8 to between 2.7 and 3.3 µs a key |
| Wide reads always use segments, and the parent has one window for the replies to all children | The handoffs in the next table |
| Below a relay, a read that would overtake the queue bypasses the full window | With `exascale`, other jobs' median read fell from about 100 ms to 3. A leaf's six fetches wait in the relay, so its next turn was 70 ms away |
| A child's turn has four segments | 0.98, 1.02, 1.09 and 2.37 s for 109 leaves, against 1.16, 1.19, 1.19 and 1.80 |
| A member prefetches all of a value, and more of a node | 1.22, 1.23 and 1.09 µs a key, against 1.31, 1.30 and 1.28 |

Two of 10,000 keys have one 32-bit fingerprint in 1.2% of all key sets. They evict each other, so no lookup found all keys, and every hop then fetched the whole read without sharing it.

## Result

`BenchmarkExchange`, for two seeds: the reads' duration in s, and other jobs' handoff p99 and read p99 in ms. A handoff has four round trips. Jitter is `-steal -jitter 30ms`.

| Case | Before | Now |
|---|---|---|
| `exascale` | 5.5, 143, 425; 5.6, 184, 456 | 5.6, 102, 79; 5.5, 106, 88 |
| `fast-members` | 2.7, 173, 169; 2.7, 189, 174 | 2.7, 125, 59; 2.6, 86, 53 |
| At 30 ms | 3.4, 653, 319; 3.4, 560, 346 | 3.0, 202, 107; 3.0, 195, 115 |
| With jitter | 3.3, 557, 361; 3.2, 372, 299 | 3.0, 210, 124; 3.3, 176, 92 |
| `idle-members` | 2.1, 265, 220; 2.1, 267, 274 | 2.0, 163, 72; 2.1, 136, 66 |
| At 30 ms | 2.4, 807, 359; 2.4, 909, 595 | 2.4, 195, 99; 2.3, 203, 101 |
| With jitter | 2.5, 610, 407; 2.2, 975, 715 | 2.2, 181, 95; 2.4, 235, 102 |

Three alternating runs on 32 virtual EPYC cores, with fences, as in [the earlier figures](job-start-figures.md). "After" has the first least limits of the next section. No call failed, and no answer was wrong.

| | Reads before, s | After | Handoff p99 before, ms | After |
|---|---|---|---|---|
| 200,000 ranks at `dense` | 1.33, 1.34, 1.17 | 1.17, 1.24, 1.14 | 90, 52, 46 | 69, 62, 43 |
| 1M ranks on 64 brokers | 4.82, 4.02, 3.74 | 4.47, 3.81, 3.76 | 134, 133, 114 | 113, 103, 114 |
| 200,000 ranks on 144 brokers | 1.64, 1.54, 1.45 | 2.18, 1.55, 1.61 | 133, 114, 91 | 79, 69, 63 |
| 109 leaves with wide reads | 0.74, 0.79, 0.72 | 0.74, 0.71, 0.70 | 124, 130, 112 | 77, 91, 129 |

**The reads are no faster, and both goals are missed.** What improved is other jobs' latency behind relays, and the starts with a collision.

## The least limit decides the rate on a noisy network

The first least limit was 4 KiB for each child. Simulated handoff p99 was then 62 to 100 ms. But on 12,100 brokers the members sent the wide keys over 4 s in place of 1, and the wide reads ended 1 to 2 s later than before.
Other jobs' p99 during the reads was 450 ms there, against 700 to 1,340. Jitter that delays all replies at once looks like a queue, and the simulation had none.

| With jitter, KiB for each child of a relay and of a member | `idle-members`, s | `fast-members`, s |
|---|---|---|
| 4 and 4 | 4.6 | 4.4 |
| 8 and 128 | 2.9 | 3.6 |
| **32 and 128** | 2.4 | 3.0 |

That costs up to 100 ms of the handoff p99 on quiet links of 200 MB/s. **The final limits have not run on many machines.**

## Failures and wrong guesses

- **Waiting only for the newest shared fetch** assumed that replies keep their order. Paced ones do not, and the relay fetched twice its keys. A read now waits for each.
- **A base latency from the first receipt** included the queue of the narrow reads, and never fell. One round in 16 now has a quarter of the limit.
- **Forgetting a reply at its timeout** also lost its latency, so a window that had grown too far never shrank.
- **A paused leaf's late receipt became the base latency,** which also set the timeout of all replies. After a pause of 4 s, a leaf's death stalled its siblings' wide reads for 6.8 s. The timeout is now at most 0.4 s.
- **Segments hid a slow connection,** which a leaf detected by one incomplete frame. A run of segments without gaps now counts as one.
- **Growing the index by hashing its keys again** took 14% of a leaf's time, as much as the page faults. A slot now has the missing four bits.
- "transport: reuse the buffer of a dialed connection's incomplete frame" saved no measurable time, and was reverted.

## What stands in the way

- **On one machine:** a key costs about 5 µs in all processes, and its system calls, TLS, tree lookup and the generator's check are 3.6. The 3.2M keys of 200,000 ranks thus need 1 s of the 11 cores that other jobs leave.
  Not caching a burst would save about a fifth for 1M ranks on 64 leaves, and lose for 200,000 on 16, by calculation. No real leaf has that many ranks.
- **On many machines:** the followers' links. The leader's would add a quarter, at the cost of all commits' latency. If each relay owned a share of the keys and served the others, the followers would send 0.3 GB in place of 4.3.
  A present item is valid from its own version to that of its reply, so such answers could form one snapshot. That needs links and trust between relays, and was not built.
