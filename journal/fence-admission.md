# The leader admits merged commits

## Problem

The first half of a large start missed its goals, and [each broker's window](fence-at-scale.md) guessed the leader's queue from its own latency.

`perf record` of all processes, from the first merged commit to the last, for 500,000 ranks on 32 brokers and 16 shared Xeon cores, one run each:

| Core-seconds | Before | After the key order alone | Before, with consecutive ranks on each broker |
|---|---|---|---|
| Three members | 29.6 | 18.6 | 12.9 |
| Of that, the tree | 12 | Not summed | 3.5 |
| The first touch of its pages | 4.9 | Not summed | 0.2 |
| Execution and arrivals, in series on each | 3.6 | 3.2 | 2.6 |
| Brokers; ranks | 10.0; 3.8 | 8.4; 3.3 | 7.2; 3.2 |
| Elapsed, s | 3.9 | 2.8 | 1.9 |

The cores were 75% busy before. The last column changed only the benchmark's placement, and showed the prize: **the order of the keys is worth half of the time.** The benchmark places ranks on the
brokers in turn, as `srun -m cyclic` does. The brokers drifted apart, so each key of a build had a leaf of its own, and 2.7 kB were copied and hashed for it. The history then kept those nodes, in new pages.

On 12,100 real brokers no thread was saturated. The leader sent 200 to 300 MB/s, depending on the cluster, and a fence of 1M ranks needs 1.3 GB with five members.

## Design

- The leader queues merged commits, and bounds the bytes between proposal and build. It sees that latency without any broker's noise, and for all brokers at once.
- The limit is the best rate of eight round trips, times the latency without a queue plus 10 ms. A stall therefore does not lower it.
- A barrier's commits leave in the order of their first keys, at the leader and at relays. A broker that is ahead waits, so brokers advance together, and a build writes adjacent keys.
- A reply says how many bytes passed its commit. A broker's window grows while that is below 3 MiB. It needs no clock, and its timer and latency estimate are gone.
- No commit is passed by more than 6 MiB, and jobs below 1 MiB have their own window, so that a held commit does not block them.

**The order gains nothing if keys are unrelated to ranks,** such as hashes, and nothing if ranks are in blocks, which already have it.

| Not built | Why |
|---|---|
| The state machine holds parts, and applies them sorted when the round ends | It works for any keys, but needs new replicated state, and execution could not overlap replication |
| The leader sorts single parts | It needs most of the job in its memory, and all arrivals would come at the end |
| Announcements without a root hash, so that builds can wait | Any listing of another job would force the build |

## Each change

| Change | Its own effect |
|---|---|
| The queue and its order | 500,000 ranks on 16 cores: 3.26 and 2.94 s before, 2.33 and 2.38 after. A member's peak RSS fell from 1.9 to 1.3 GiB |
| A window for small jobs | A job of one rank beside the large one, in `BenchmarkFence -leaves 5 -ranks 336`: p99 118 ms at first, 103 with the queue, and 62 now. At 200 MB/s with steal time: 212, **397** and 103 |
| The order at relays, and a limit that doubles at first | Not timed apart. With the next row, that simulation went from 0.346 to 0.323 s, and it was 0.395 at first |
| The base latency is a median, and the queue grows under jitter | The model in `flow`'s tests, with 3.1 s of work and 60 or 100 ms of jitter: 6.9 and 11.9 s before, 5.7 and 8.0 after |
| A part is packed against the previous one | 303 to 279 bytes for a value of 256, and 0.55 to 0.44 µs to pack. Unpacking rose from 0.26 to 0.29 |
| Insertions are spliced into leaves, a parent needs no read of its other children, and temporary nodes are not hashed | `BenchmarkJobStart`, five simultaneous pairs: 7.5 to 9.7 µs a key before, 6.8 to 8.3 after. `BenchmarkCommit/keys=1000`: 7.9 to 10.7, and 7.7 to 8.4 |
| A part is looked up only after a retry in its own group | Not timed. Those lookups were a third of the real leader's serial time |
| An arrival set's unchanged callers are skipped, and a manifest's index is prefetched | Not timed. They were 0.65 and 0.26 of the 3.2 s in series |

## Result

`rootcast-bench run --workload exchange --scale dense --exchange-mode fence`, in alternating runs under one generator. "After" has only the changes above. Each figure is the time to the first release.
The 16 Xeon cores shared their host with heavy tests, beside 5,000 commits/s. The 32 EPYC cores waited for their host for 1.6 to 7.5 s in each second. **No run had a quiet machine.**

| Seconds | Before | After |
|---|---|---|
| 16 cores, 200,000 ranks on 16 brokers | 2.45, 1.18, 2.02 | 1.46, 0.87, 1.21 |
| Other jobs' handoff p99 in their first second, ms | 58, 44, 201 | 62, 68, 54 |
| 500,000 ranks on 32 brokers, before a lasting queue grew | 3.65, 3.61, 5.17 | 2.22, 3.62, **10.1** |
| 1M ranks on 64 brokers | 21.8, 12.4 | 17.5; the second run hit its time limit |
| 32 cores, before the changes for jitter and of the packing: 200,000 ranks at the full rates | 3.00, 1.05, 3.75 | 0.97, 1.36, 0.78 |
| 1M ranks on 64 brokers, beside 10,000 commits/s | 10.2, 4.3, 9.6 | 3.9, **12.0**, 5.8 |

Every answer was right, and no call failed. A variant of the last two rows, with three threads fewer for builds, had one run in which the starved store fell behind the other jobs, and 56,000 calls failed.
The 10.1 s, in which other jobs had a p50 of up to 270 ms, was not explained. `ensemble` with fences had a start p99 of 107, 80 and 68 ms before, and 116, 91 and 57 after.
Plain puts do not pass the queue, and one pair showed no gain: 2.2 s before, and 2.6 s after, under `perf`.

On 12,100 real brokers, with slower CPUs than the first cluster's, and without the packing or the growth of a lasting queue:

| 1M ranks | Before | After |
|---|---|---|
| Released, s | 11.5, 8.1 | 10.0, 8.5, 9.2, 9.4 |
| Other jobs' handoff p50; p99 meanwhile, ms | 40 to 90; 110 to 260 | 40; 200 |
| The leader's cores | 3.3 | 2.6 |
| Its stages `replication` and `apply`, ms | 15 to 36, 9 to 26 | 12, 6.5 |
| Its output, MB/s | 201 to 218 | 180 to 200 |

**It is no faster there.** The first reading was that the limit was too low. But the old nodes' queue was two to three times as long, for a tenth more output, and their sockets' round trip doubled.
So the leader's output is the bound, at 6.1 s for that cluster. A lasting burst may now queue 25 ms, to get that tenth. That was not measured on real machines.

## Wrong guesses

- **That the least latency of any round trip is the base.** A host with steal time rarely repeats it, so the limit stayed near its least, and 1M ranks took 12 s in two starved runs.
- **That the spread of the latencies should add to the queue.** A stall then lengthens the queue, which widens the spread. The model's backlog grew to 100 ms.
- **That commits move in convoys, so that pacing would overlap the stages** ("flow: try pacing the leader's admissions"). 400,000 ranks took 2.65, 1.67, 2.51 and 1.71 s without it, and 2.43, 1.73, 2.18 and 1.89 with it.
- **That builds keep the loops from running.** With 4, 3 and 2 of a member's 4 threads for builds, 500,000 ranks took 2.55 to 2.91, 2.54 to 2.82 and 2.53 to 2.75 s. Not kept.
- **That a build waits for memory.** Variants that alternated batch by batch, on 5M keys, were all within 2% or slower: prefetching a task's keys, all of a node's children, whole paths, less of a leaf, or into the second cache.

## What stands in the way

- **On real links, the leader's four copies.** Only followers that forward entries can remove them. [Two such designs](replication-bytes.md) were built and dropped.
- **On one machine, the latency that other jobs may have.** About 2 MB are in flight for 20 to 25 ms, in which they are replicated, executed at 1.3 µs a rank, and built. The first third of a second is slower, while the ranks start.
- **On a starved machine, the fence's deadline of 6 s.** Longer rounds of both versions had 3 to 5 s without load on the members before they ended. The likely cause is that every rank arrives again, at idle priority. The real cluster had no such gap.
- **In the tree, nothing large.** SHA-256 is a quarter to two fifths of a build, and no other function has a tenth. A build of 1,000 keys on 8 cores takes 1.13 ms: 0.17 to sort, 0.57 of parallel work, 0.28 of wakeups and imbalance, and 0.13 else.

The deletion of 1M ranks took 0.01 s on the real cluster, and needed no change.
