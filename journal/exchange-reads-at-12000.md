# What bounds the reads of a start of a million ranks

## Problem

On 12,100 brokers the reads after the barrier took 9 to 12 s on the slowest machine. The hypothesis was that a leaf's least fetch window, 96 keys, and a round trip of 30 to 50 ms
cost 4 to 6 s for the 12,000 keys that one rank on each leaf reads. **It is wrong,** and the windows are unchanged.

## Roofline

| Term | Bytes | Time |
|---|---|---|
| The followers send 16 peers' addresses for each rank, which relays hardly share | 39.5 MB for each relay, 4.3 GB in all | 5.4 s at 200 MB/s for each of four; 2.5 s at 440 |
| A relay sends 12,000 addresses to each of 109 leaves, and the peers' | 400 MB | 2.0 s at 200 MB/s, partly during the first term |

In one run by rack, the followers sent 227 to 503 MB/s at their peak, and were idle again 4 to 6 s after the barrier. Three sampled leaves' machines finished at most one sample of 2 s after them.
The slowest machine took 6 s longer. Its 109 leaves and its ranks, at idle priority, share 8 vCPUs with steal time; that this is the cause is an inference.

## Simulation

`BenchmarkExchange` has one relay with 109 leaves and 9,100 ranks, and that relay's share of the followers' links. `-round-trip` is added to both hops.
Cells are the reads' duration in s, and other jobs' handoff p99 in ms, for two seeds. A handoff has four such round trips.

| Followers | Nothing added | 10 ms | 30 ms |
|---|---|---|---|
| `idle-members` | 2.1, 265; 2.1, 267 | | 2.4, 811; 2.4, 908 |
| `fast-members`, 440 MB/s | 3.8, 1,028; 3.9, 956 | 2.9, 231; 2.9, 394 | 3.4, 653; 3.4, 560 |
| `exascale`, 200 MB/s | 9.2, 551; 9.2, 1,026 | | 5.7, 315; 5.7, 316 |

So 30 ms cost 0.4 s. A wide read is not paced by 96 keys: it is fetched at once, or in segments of 256 of which three or more are in flight.

### A move dropped a subtree's caches

The runs without an added delay were the slowest, because the relay moved between followers, 1 and 12 times. A frontend without child brokers kept no change log, so the relay dropped its
cache, and then all its leaves did. A member now always keeps the log. That gives **2.7, 173; 2.7, 189** with `fast-members`, and **5.5, 143; 5.6, 184** with `exascale`.

This matters to clusters with few relays. With 110, every frontend probably had a child already. Relays moved there too, up to 41 in a second of the reads.

### Rules that were not kept

| Rule, at 30 ms | `idle-members` | `fast-members` |
|---|---|---|
| As it is | 2.4, 811; 2.4, 908 | 3.4, 653; 3.4, 560 |
| A segment is at most the least window | 2.7, 301; 2.7, 354 | 4.3, 771; 3.9, 673 |
| And during a burst a wide read is segmented even if the window is not full | 2.9, 201; 2.9, 331 | 4.6, 552; 4.5, 659 |

At the followers' real rate both slow the reads, and do nothing for other jobs. With two relays, one or no unpaced segment lengthened the reads to 2.9 and 4.1 s, for a p99 of 272 and 233.

## Open

- **Other jobs' p99 in such a start is 140 to 900 ms, not 30 to 50.** Their replies wait on the relay's link behind the segments of 109 leaves, 24 MB at three each. No leaf's window bounds that sum.
  The relay would have to order its output across connections, which [it now does](wide-reads.md).
- Only more followers, or fewer bytes for each address, shorten the first term.
