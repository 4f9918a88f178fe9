# Hash tree: node boundaries, memory layout and node size

## Problem
The root must be a function of the entries, whatever the batching. Each random write copies and hashes one path, so the
bytes on that path set the commit cost, the garbage rate, the length of the history window and the size of a broker's fetch.

All figures come from a 32-core AMD EPYC virtual machine that other builds and tests were using at the same time. They are
single runs unless stated, and timings repeat only to about 20%. Byte counts do not depend on load. Keys are 27 B and
values 20 to 280 B; a commit writes uniformly random keys, half of them new.

    go test ./internal/model/tree -run '^$' -bench . -keys 50000000

The machine's limits, from microbenchmarks:

| Operation | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent random load in 4 GiB | 540 ns | 360 ns |
| Independent random load in 4 GiB | 59 ns | 39 ns |
| SHA-256 of 1 KiB | 810 ns | |

## Node boundaries
Only the last option was built. The first two were rejected by analysis.

1. **A key is a boundary if its hash is below a threshold** (the plain prolly tree). Sizes are geometric and unbounded.
   A random write lands in a node with probability proportional to its size, so it pays for twice the mean.
2. **A threshold that rises with the size since the last boundary.** Sizes are tight, but an insertion can move a
   boundary, and the move cascades to the right until it meets an old one. That gives back much of the gain on
   insertions, and subtrees can no longer be rewritten independently.
3. **A treap packed bottom-up** (chosen; `shape.go`). Split at the key with the highest hash, and join two sides into
   one node while they fit. Sizes have a hard limit. The tree of a key range depends only on that range, so a batch
   splits into independent tasks, and one concatenation routine serves writes, prefix deletion, bulk load and import.

At 2M keys the mean leaf is 973 B and its size-biased mean is 1,225 B (1.26x, against 2x for option 1). The mean fan-out
is 9.2, and 11.2 size-biased. The price is that leaves differ in depth and that a parent keeps 12 B of unhashed shape for
each child. Depth is logarithmic in expectation: keys chosen with knowledge of the seed could make the tree deep.

## Memory layout
A node is one allocation: child pointers, the wire encoding, then the children's shapes. Serving a node copies nothing,
a level of a lookup is one dependent miss, and leaves without large values are never scanned by the collector. Keys
precede values, without their common prefix. A chunk holds 32,760 B, because a node of 32 KiB plus a header would leave
the allocator's size classes and take 40 KiB.

## Node size
20M keys, three configurations running at a time.

| Leaf limit, fan-out limit | Heap / data | Full collection | Path | Get | 1 key | 100 keys | Replaced bytes a key, batch of 100 |
|---|---|---|---|---|---|---|---|
| 1024, 8 | 1.29 | 428 ms | 3,880 B | 3.6 µs | 19 µs | 1,015 µs | 2,961 |
| 1024, 16 | 1.27 | 430 ms | 4,574 B | 2.9 µs | 17 µs | 998 µs | 3,438 |
| 2048, 8 | 1.16 | 284 ms | 4,402 B | 3.3 µs | 17 µs | 888 µs | 3,442 |
| 2048, 12 | 1.15 | 277 ms | 4,797 B | 2.7 µs | 18 µs | 890 µs | 3,648 |
| **2048, 16** | 1.15 | 283 ms | 5,241 B | 2.8 µs | 19 µs | 868 µs | 3,891 |
| 2048, 32 | 1.14 | 264 ms | 6,738 B | 2.2 µs | 21 µs | 1,072 µs | 4,893 |
| 4096, 16 | 1.07 | 208 ms | 6,171 B | 2.6 µs | 19 µs | 966 µs | 4,957 |
| 4096, 32 | 1.07 | 208 ms | 8,092 B | 2.3 µs | 20 µs | 802 µs | 5,862 |
| 8192, 64 | 1.03 | 139 ms | 12,821 B | 2.1 µs | 28 µs | 1,020 µs | 9,636 |

Commit time is nearly flat: smaller nodes hash less and miss the cache more often. So bytes decided. The first guess was
4096 and 32. 2048 and 16 replace a third fewer bytes, for 20% on a cold Get, and stay under 1.25x the raw data.

## Other changes, each by itself
| Change | Result | Kept |
|---|---|---|
| Prefetch the child during a descent | Get 3.1 to 2.7 µs; commits within noise | yes |
| Branch-free bisection on 8-byte heads | Get within noise; GetMany 1.9 to 1.8 µs a key. The guess that mispredictions matter was wrong for a cold tree | yes |
| Decode GetMany's payloads in a loop of their own | 2.5 to 2.2 µs a key (means of four runs, overlapping ranges) | yes |
| Prefetch 448 B in place of 288 B | no change | no |
| Least writes for a goroutine: 24, 8, 4, 2 | 100 keys: 863, 611, 642, 672 µs. 10 keys: 184, 150, 227, 222 µs | 8 at first; see below |
| The forking goroutine runs no task itself | Best of three noisy runs: 30 keys 378 to 264 µs, 100 keys 657 to 589 µs. Worst: 594 and 531 µs, 1,323 and 1,116 µs | yes |
| `madvise(MADV_HUGEPAGE)` on the heap | Get 2.85 to 2.1 µs; 100 keys 1,277 to 910 µs | no: see [member-memory.md](member-memory.md) |

## When to fork
The first threshold was chosen by elapsed time in a busy loop, where threads are already awake. This comparison applies commits
of two uniformly random keys to 5M keys, sleeps 300 µs between batches, and alternates the variants batch by batch. The load
average was about 150, which penalizes forking. Cells are the median elapsed time and CPU time, in µs.

| Keys in the batch | One thread | Tasks of 8 | One thread, interleaved prefetch | Tasks of 16, interleaved prefetch | Tasks of 64, interleaved prefetch |
|---|---|---|---|---|---|
| 30 | 622, 710 | 776, 1,426 | 684, 769 | not forked | not forked |
| 100 | 1,873, 1,928 | 1,509, 3,046 | 2,152, 2,182 | 1,559, 3,148 | not forked |
| 300 | 4,618, 4,530 | 2,699, 6,779 | 5,528, 5,445 | 2,956, 6,881 | 3,581, 6,577 |
| 1,000 | 16,325, 14,878 | 6,826, 18,178 | 17,281, 16,927 | 7,607, 20,908 | 9,590, 19,557 |

A batch now forks from 64 writes, in tasks of at least 16. That halves the CPU time of a batch of 30.

**A wrong guess:** that a first pass, which descends for 32 writes at once and prefetches their whole paths, would hide the cache
misses. It was 6% to 20% slower, and was dropped. The profile of a batch of 30 is flat: allocation 23%, SHA-256 19%, prefetch
instructions 12%, other reads of cold nodes 8%, copying 6%, and executing the commits 5%.

Large batches are sorted in parallel, on 16 bytes after the keys' common prefix. That was not timed by itself.

    go test ./internal/state/statemachine -run '^$' -bench Batch -keys 10000000

## Result at 50M keys
Measured before the change to GetMany's decoding.

| What | Figure |
|---|---|
| Heap / raw data | 1.14, with 5.1 keys an object; a full collection takes 0.7 s |
| Batch of 1, 10, 30, 100 keys | 18, 183, 376, 619 µs |
| Batch of 1,000 and 10,000 keys | 2.6 and 16.8 ms: 380,000 and 600,000 keys/s |
| Replaced bytes a key, batches of 100 and 10,000 | 4,163 and 2,851 |
| Deleting a prefix of 1,000 keys | 87 µs |
| Sequential load into an empty tree, 2M keys | 3M keys/s |
| Export and import, in memory | 4.6 s |
| Get; GetMany of 16 | 3.2 µs; 2.9 µs a key |
| Path from the root | 8.9 nodes, 5,424 B |

## Missed targets
- **A cold Get under 1 µs.** That is less than two dependent misses on this machine, and the bottom three or four levels
  are out of cache. GetMany was expected to hide most of this and gains only 10% to 40%. The profile puts the time in the
  prefetch instructions, which suggests TLB misses; that is not confirmed.
- **200,000 commits/s of 1 to 4 uniformly random keys** (500,000 keys/s) needs batches of several thousand keys, so about
  10 ms each. A hundred keys run only about 2.5 times faster than on one core. The likely causes are thread wakeups, which
  cascade with the forks at each level, and the serial buffering and sorting. Spinning workers were not tried.
