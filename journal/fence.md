# Fence, and cheaper barriers

## Problem

Each rank of a starting job cost a commit, a deduplication record, a Latest read and an arrival, in three round trips to its broker.
200,000 ranks took 4.5 s and 1M took 15 s ([baselines](baselines-0.8.0.md)). A round of 16 ranks behind relays took 6 ms, where a commit takes 0.5.

## One request without a round

A barrier call learns its round before it arrives, so that a retry cannot count in the next one. A fence has no such step. These were decided by counterexample.

| Option | Why not |
|---|---|
| The broker looks the round up | A delayed first attempt can look it up after the retry has completed that round elsewhere, and then counts twice |
| The broker sends the round in an interim reply | It can be lost like the final one, and wakes every rank twice |
| The arrivals are in the same log command as the writes | Commits go straight to the leader and are answered once, while an arrival set goes to the parent and waits. So the round's outcome needs a second call in any case, and withdrawals would have two writers |
| The merged commit's reply has the round, and only the ranks of applied parts arrive | Chosen. A retry arrives only after its commit has an outcome, which is after that round was read. The arrival sets are unchanged |

So a fence takes two log entries, each shared by a node's ranks: 0.7 to 1.3 ms for one rank, where an add takes 0.3 to 0.5.

A retry knows no round, so it asks whether its ticket counted after a version that preceded the call. It also needs the deduplication record, which lasts seconds at peak load, while a barrier
may wait for hours. The broker therefore ends a fence after 6 s with "written, and this is the round". All fences of an arrival set end together, because each removal resends the whole set.

## Deduplication for each node

The client cannot know which merged commit had its part, and may retry through another broker.

| Option | Why not |
|---|---|
| A record for each part | 1M ranks evict half of the window of all other jobs |
| One record, and an index entry for each part | The same work and half the memory |
| Records by barrier name | A retry scans those of all 12,000 nodes: about 1 ms each (calculated), and a rack has 5,000 ranks |
| Records by broker and name, which the part's ID contains | Chosen first. A retry scans one node's hashes, and is an ordinary commit on any path |
| One record, and an index of its parts that each member derives | Replaced that, whose scan had no bound. `BenchmarkOldestPartRetry`, behind 1M parts: 11 ms before, 3 µs now. A part takes 16 bytes, not 8 |

The opposite order, in which the retry applies first, needs a lookup for each part. It is skipped unless some part's retry was recorded after the part's log index.
Without either lookup, 400 schedules of the simulation fail. They pass without the ticket's resumption, so end-to-end tests lose a release on purpose.

A merged commit is an ordinary commit with one special operation. Relays of 0.8.0 forward it, and windows and hedges apply unchanged. Level 6 refuses it, and the parts fall back to commits.

## Arrivals

Three changes, in the commit "server: hold arrivals compactly, and forward them without a fixed delay".

- Each hop delayed arrivals by up to 2 ms, with one timer for all barriers. The delay is now a quarter of the round's age, and relays do not delay small barriers.
- A waiting rank kept its request, of 512 bytes and its body. It now takes 164, so a leaf holds about 100,000.
- Members sorted a whole arrival set for each call. They now merge.

| Medians through a relay, in ms: three alternating runs from Python on 8 cores | 0.8.0 | Now |
|---|---|---|
| A put | 0.40, 0.61, 0.72 | 0.44, 0.73, 0.41 |
| A barrier of 1 rank | 2.03, 2.03, 2.10 | 1.07, 1.18, 0.82 |
| A barrier of 16 ranks on 4 leaves | 6.02, 6.11, 6.33 | 1.58, 2.56, 1.53 |
| A fence of 16 ranks with 256 bytes each | 6.21, 8.22, 8.82 | 2.37, 3.11, 2.21 |
| A fence of 1 MiB, which is not merged | 24, 30, 27 | 26, 33, 27 |

`BenchmarkRank` gives a broker 2.4 µs for a rank's barrier and 2.9 µs for its fence, without I/O. They were 3.0 and 3.3 before the compact arrivals.

A plain barrier still looks its round up, which is the rest of its distance from a commit, and a request upstream for each batch of events. Guessing the round from the previous release would save that.
It was not built: a deletion or a duplicate rank can end a round in between, so every outcome would have to prove that the guess counted, and a job's first barrier has no guess.

## The address exchange

Single runs of two exchanges of 200,000 ranks, on 16 cores of a busy machine, beside 10,000 commits and 100,000 reads a second.

| | Released, s | Read, s | Other jobs' handoff p99, ms |
|---|---|---|---|
| Fence alone | 1.52, 1.54 | 1.84, 1.94 | 167 |
| With the changes of the arrivals | 1.29, 1.76 | 1.98, 2.04 | 43 |
| That, and a least send window of four merged commits instead of one | 1.26, 1.25 | 1.79, 1.84 | 50 |
| The second row, with almost no other traffic | 1.10, 1.06 | 1.38, 1.36 | 84 |

The window looked like the limit, since brokers were 10% busy, but a larger one gained little and was dropped. The last rank starts 0.35 to 0.6 s late, and 13 of the 16 cores are busy.
A member executes 200,000 parts in 0.08 s, and then spends 0.87 s of CPU, 0.46 s of them in series, on the tree: neighbouring keys arrive in different builds, so most puts hash a leaf.

Three alternating runs on 32 virtual cores had a host that was short of CPU, so they bound nothing. In the first two pairs, the cores waited for the host for 40 to 45% of the time that they were runnable, and most runs hit their time limit.
The third pair waited for 19 to 24%. All have 2M keys and the same generator, and no finished run had a violation or a failed call.

| | 0.8.0, where a fence is a commit and a barrier | Now |
|---|---|---|
| `dense` at its full rates, third pair: released, read, in s | 4.4 and 4.7, 7.6 and 8.5 | 2.4 and 2.6, 3.9 and 4.8 |
| Its other jobs' handoff p99, ms | 463 | 387 |
| Read in the first two pairs, s | 10.0, 12.9 | 13.8, 22.0 |
| 1M ranks on 64 brokers, second and third run: read, s | Not run | 19.5, 14.6; the last rank started after 2.7 and 3.7 |
| `ensemble`, third pair: start p50 and p99, ms | 46, 125 | 569, 1,516, at only 1,594 jobs a second |
| The same with fences | Not run | 21, 47 |

So the goals of 1 s and 5 s were not reached. Why the starved runs were slower than those of 0.8.0 is unknown. A window of one merged commit makes the rate inversely proportional to the latency, which is the first suspect.
The tree's 0.46 s for 200,000 keys, and the ranks' late start, leave almost nothing of 1 s.

The result of `ensemble` did not recur on 2 cores with 16 brokers. At 100 jobs a second, the p50 was 26, 23 and 21 ms for 0.8.0, and 24, 22 and 19 ms now. With the former 2 ms between a broker's
batches of arrivals it was 22, 19 and 17 ms, so forwarding at once costs a tenth on a busy machine. Overloaded, 0.8.0 completed 94 to 119 jobs a second, and the new nodes 93 to 142.

Nor did it recur at 2,000 jobs a second on 16 cores, where the three are equal within the noise:

| `ensemble`, three alternating runs of 4 s | Start p50, ms | Start p99, ms |
|---|---|---|
| 0.8.0 | 26, 23, 24 | 47, 73, 67 |
| Now | 24, 24, 25 | 45, 71, 49 |
| Now, with 2 ms between batches | 24, 25, 24 | 48, 102, 47 |

## Launchers and PyTorch

`rootcast exec` makes one fence for each node. A fence for each rank would remove its buffer of puts, but would multiply the requests, and the launcher must collect its ranks
anyway to tell an exit from a wait. libpmix also calls it once for each node.

PyTorch's `Store` has no call that a fence could serve. On 16 cores, 4,096 ranks took:

| Seconds | Rootcast | TCPStore |
|---|---|---|
| Broadcast and barrier | 0.21, 0.14, 0.13 | 0.29, 0.23, 0.20 |
| Gather | 2.9, 3.1, 2.3 | 28, 31, 26 |

The broadcast is limited by the ranks' own CPU: about 115 µs each for a connection, a get, an add and a wait, against 60 µs for TCPStore's client in C++.
