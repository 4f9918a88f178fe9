# Tree nodes outside the Go heap

## Problem

With 50M keys a member marked 11M nodes in every collection: 10 to 16 s of thread time, and 0.4 to 3 s of wall time every 11 to
15 s. Traces showed the apply worker falling behind during each one ([scale.md](scale.md)). Tuning could only make collections
rarer or shorter, not both ([member-memory.md](member-memory.md)).

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Pack leaves into large pointer-free Go allocations | The collector still follows 9M pointers, and sparse allocations need a compactor |
| Freeze cold subtrees into one allocation each | Uniform writes thaw every leaf within two minutes |
| Append-only segments that the collector frees | Safe for any reader, but cleaning copies paths, and an old tree would retain all newer segments |
| A reference count in each node | Copying an inner node touches about 11 children, and freeing it touches them again: about 150 cache misses for each written key |
| Explicit release of trees | Snapshots pass through shards, history, pins, checkpoints and transfers. One missed release leaks, and one early release is a wrong answer |
| **Slabs, with lists of retired nodes; the collector reports unreachable trees** | Chosen |

A builder already visited each node that it replaced, to estimate the history's size. It now lists them. Each node records the
generation of its birth. When a tree becomes unreachable, the nodes on its list that were born after the previous reachable tree
are freed, and the others move to that tree's list. So a long pin retains only its own nodes, freeing touches no node, and a prefix
deletion is one list entry.

The collector cannot see a slice that points into a slab, so the package returns only copies. That costs one copy of each value
that is read, whose cache miss the reply's encoding would have had anyway.

## Results

`go test ./internal/model/tree -bench . -keys 10000000 -cpu 4`, single runs on a shared machine, at 2a92eaf and its parent:

| | Go heap | Slabs |
|---|---|---|
| One collection | 160 ms | 1.5 ms |
| Memory for each byte of data | 1.14 | 1.08 |
| `GetMany`, for each key | 1.7 µs | 1.2 µs |
| Commit of 100 random keys, for each key | 8.3 µs | 8.8 µs, including the first touch of every page |
| Import | 1.6 s | 3.0 s |

Its effect on latency was not timed by itself. Together with the first changes to the [commit path](member-commit-path.md) and a new generator, handoff
p99 at `dense` fell from 553 to 46 ms. In a member with 30M keys at 40,000 commits/s, a collection took 25 to 250 ms of thread time on an overloaded machine, and the live
Go heap was 250 to 300 MB.

## Costs and wrong guesses

- **Garbage in slabs does not pace the collector.** A small write replaces 4 KB of nodes and allocates 0.5 KB of Go memory. So
  a member starts a collection after 128 MiB of new nodes, or a thirty-second of all.
- **Huge pages are slow to obtain here,** 8 ms each, which is why the import is slower. Regions are populated half a region ahead, in the
  background, so that commits do not wait for them.
- **A checkpoint now retains its whole snapshot until it ends.** It used to release each written part.
- **The first design let a branch read freed nodes.** Releasing a tree that was computed for an exact version walks into its base, which
  could be released in the same collection. The generation, and not its handle, therefore holds the base.
- **`madvise` rounds its length up.** On a kernel with pages above 4 KiB, releasing a slab would have zeroed the start of the next.
  A review found it ([conformance.md](conformance.md)).
