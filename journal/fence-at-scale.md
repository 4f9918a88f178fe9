# The writes and the barrier of a very large job

## Problem

An exchange of 200,000 ranks took 2.1 s and one of 1M 6.5 s, against goals of 1 and 5 ([figures](job-start-figures.md)). Nobody had run a fence in the target's shape: 12,000 leaves of 84 ranks behind 110 relays.

The bench's `released` misled: it is the last rank's time, and that rank waits for a core behind the others' reads. With 144 brokers it was 4.2 s, where the round had ended after 2.35 s.
`exchange_completed_s`, the first release, now separates the two halves. This entry is about the first.

## Method

- `perf record` of all processes on 16 shared Xeon cores, binned by role and time. The host stole up to a third of those cores, so single times there show only large differences.
- Alternating runs on 32 virtual EPYC cores, whose wait for the host is given where it matters.
- `go test ./internal/harness/loadsim -run '^$' -bench Fence -benchtime 1x`, which runs the real members and brokers in the target's shape. It charges 1 µs for a key's build and nothing for a part or an arrival, so it shows queues and links, not the members' CPU.

## Roofline

| µs of CPU for each rank | Before | Now | Bound |
|---|---|---|---|
| Its process | 12 to 20 | 8 with a goroutine, 3 on a pipeline | A cold stack, and one write |
| Its leaf | 10 to 30 | 5 | A third is page faults |
| A member: its part, in series | 1.1 | 1.1 | |
| Its arrival, in series | 0.85 | 0.3 | |
| The tree, in parallel | 6.8 | The same | 2.1 for SHA-256 alone |
| Bytes from the leader to each follower | 358 | 328 | 256 are the value |

The bench places ranks on the brokers in turn, so a build of 1,500 keys rewrites a leaf and about 1.6 inner nodes for each, or 2.7 kB. That shrinks only in builds of over 25,000 keys, for which every fresh read would wait.
`BenchmarkJobStart` in `tree` takes 8 µs a key on one busy core and 1.7 to 4.3 on eight. So three members with eight threads each publish at most 350,000 to 450,000 ranks a second: **0.5 s for 200,000, and 2.5 s for 1M**.
With five members the leader sends 1.3 GB for 1M ranks: 1.05 s at 10 Gbit/s, and 6.6 s at 200 MB/s.

## Changes

| Change | Its own effect |
|---|---|
| A large round's callers are sorted only when a resumption or a checkpoint needs them, and get no Bloom filter | The entry that ends a round in `BenchmarkLargeBarrier`: 327, 271, 326 ms before, and 26, 19, 24. That has 1M ranks with two callers each. In a real fence it took 150 ms |
| A rank counts once for each arrival set. Its second caller took an entry in a map | That benchmark's whole round: 620, 670, 740 ms before, and 270, 290, 370. Only calls with an ID have a second caller, so a fence gains less |
| Arrival calls are spaced by the barrier's size too, up to 50 ms for 1M ranks, and concurrent ranks of a client share a write | With the first two rows, one run each: 1.2 to 0.95 s for 200,000 ranks, and 5.2 to 4.35 s for 1M |
| The leader packs the IDs and keys of parts | 305 to 280 MB in the simulation |
| Retried fences share a lookup of their round | Not timed |
| Fences that expire after 6 s are replaced in one call, and not withdrawn first | Not timed. It saves the removal and the addition of every caller, about 0.3 s in series for 1M |

## A window for merged commits

[The leader's queue](fence-admission.md) has since replaced the rules of this section.

Merged commits shared the send window of all commits, which failed in two ways.

- While ranks trickle in, the queue is short, so the burst counted as the usual rate. The window then grew until members executed 10 MB at once. On real machines the leader's backlog overflowed, and 4,600 calls of other jobs failed.
- The least window admitted two merged commits of 28 kB, which is 6 MB for 110 relays.

A commit's reply also precedes its build, so no window saw that builds had grown to 200 ms. A merged commit is now answered after its build, and has a window of its own, which can pause between commits.

| Simulated, 110 relays of 20 leaves | Fence, s | Other jobs' handoff p50, p99, ms | Now: fence | p50, p99 |
|---|---|---|---|---|
| 10 Gbit/s | 0.33 | 29, 50 | 0.36 | 21, 39 |
| All ranks at once | 0.31 | 36, 65 | 0.38 | 20, 31 |
| With steal time | 0.51 | 36, 76 | 0.53 | 30, 64 |
| 200 MB/s | 1.43 | 121, 183 | 1.48 | 32, 44 |
| That, with steal time | 1.48 | 123, 190 | 1.65 | 42, 82 |

**It costs time where the members' CPU is the limit,** because small builds are less efficient, most of all on a busy host. The other jobs' latency comes first, so that was accepted.

| This commit alone, 32 cores, three alternating runs | Before | After |
|---|---|---|
| The cores' wait for the host in the whole run, s | 84, 106, 27 | 375, 70, 103 |
| 1M ranks on 64 brokers: completed, s | 8.1, 3.5, 3.5 | 8.8, 5.7, 5.7 |
| The handoff p99 of those seconds, ms | 319 to 450, 96 to 176, 100 to 159 | 60 to 200, 37 to 54, 37 to 60 |
| `ensemble` with fences: start p99, ms | 86, 85, 45 | 211, 38, 34 |
| `saturate`, commits/s | 164,000, 116,000, 171,000 | 87,000, 197,000, 182,000 |
| `noisy` beside `values`: p99, ms | 17, 23, 15 | 31, 22, 22 |

On a quiet host, with the other changes of both halves, it was 2.9 against 3.5 s. `saturate` and `noisy` send no merged commit, and differ only by the host's noise.

On 12,100 real brokers with noisy hosts, 1M ranks then took 7.8 to 9.7 s, and 16.8 with a handover, while the leader used 1.7 cores and puts took 6.9 s. The noise alone exceeded the allowed delay, so the windows stayed at their
least limit until that rose, after 7.5 s. From 1 s on, the delay and the least limit now grow by their first value every 2 s, up to four times. The tables above precede that change.
Where the link is the limit, that gains nothing and costs the other jobs: 500,000 simulated ranks at 200 MB/s take 4.0 s, which is the link's time, at a handoff p50 of 47 ms and a p99 of 190.

| Option | Result |
|---|---|
| The target is the least recent latency plus 15 ms | Simulated as well as the usual latency, and dropped: under jitter every window would stay at its least limit |
| The limit changes by the distance from the target, over the allowed delay | It oscillated behind a round trip of 50 ms, with a queue of 71 ms. The square root of the ratio gives 27 |
| The leader holds merged commits, and admits them as it stages large ones | Not built. It has the exact signal, but relays would still need a bound, and the stager's rule of three times the usual latency allows about 100,000 ranks a second (calculated) |

## The generator

A goroutine for each rank cost more CPU than the store: 51 of the 118 core-seconds of 1M ranks. Ranks that share connections now use a pipeline, as the other jobs did. That is no gain of the store.
At `dense`, the rank processes fell from 3.5 to 1.9 cores, and the same nodes' exchange from 2.61, 2.36 and 3.30 s to 2.10, 2.03 and 2.56.

## Result

32 virtual EPYC cores, three alternating runs under the pipelined generator, with the commands of [the earlier figures](job-start-figures.md). "Before" has the nodes of "server: keep a delayed fence out of a later round".
"After" has all changes up to "event: share light batches only on a relay", those of the reads too. No call failed, and no answer was wrong.

| | Before | After | Goal |
|---|---|---|---|
| 200,000 ranks with fences at `dense`: completed, s | 1.91, 0.91, 1.01 | 0.96, 1.24, 1.06 | |
| Read, s | 3.88, 2.27, 2.38 | 2.22, 2.75, 2.51 | 1 |
| Other jobs' handoff p99, ms | 360, 70, 57 | 51, 60, 58 | 50 |
| With puts: read, s | 2.81, 2.86, 3.23 | 3.06, 3.45, 2.77 | 2.5 |
| p99, ms | 40, 44, 65 | 42, 61, 49 | 50 |
| 1M ranks on 64 brokers, light: completed, s | 5.86, 3.31, 3.12 | 3.56, 3.80, 3.38 | |
| Read, s | 10.6, 7.7, 7.5 | 7.6, 8.2, 7.4 | 5 |
| p99, ms | 586, 206, 161 | 134, 131, 127 | 50 |
| 200,000 ranks on 144 brokers, light: read, s | 2.57, 2.92, 2.69 | 2.49, 2.59, 2.50 | |
| p99, ms | 483, 455, 455 | 95, 77, 90 | 50 |
| 1M ranks on 16 brokers at full rates: completed; read, s | Not run | 10.0, 9.0, 5.7; 21.9, 18.3, 12.9 | |
| `ensemble` with fences: start p99, ms | 33, 36, 35 | 37, 38, 34 | 50 |

**The times are missed, and are no better than before.** What improved is the other jobs' tail, and the runs in which the window ran away are gone. The first half is within 1.5 to 2 times of its roofline, which alone takes half of each goal.
In the simulation, 1M ranks on 11,880 leaves at 10 Gbit/s take 1.5 s before and after, and the handoff p99 fell from 55 to 41 ms.

## Wrong guesses, and what was not built

- **That relays made the exchange slow with 144 brokers.** The round ended as early as without them. The other jobs' p99 of 400 ms came from the reads.
- **That the 6 s deadline slows 1M ranks on 16 brokers.** A leaf has memory for about 20,000 unapplied fences, and refuses the other 40,000, which retry. On 16 cores the round still ended after 5.4 to 9.2 s.
  The commit "clientcore: space the retries of fences that overload a broker" gave 5.7 s, and was removed. The client would have to learn when its writes are applied. No real node has that many ranks.
- **One log record for each node.** Arrivals are under 3% of the bytes, and a thirtieth of a member's CPU time.
- **Merging again at relays.** A leaf's 84 ranks already fill a merged commit.
- **Merging retried fences.** In four rounds of `start-faults` on 16 cores, the restart of a quarter of the job's brokers delayed the round's end by only 0 to 0.55 s.
- **A gradual challenge.** After an election, the entry that would end a round of 1M ranks empties all arrival sets, which held the state machine for 0.3 s.
- **Faster insertions.** Paths that skip the general builder could save about a fifth of the tree's time, which is 2% of an exchange.
