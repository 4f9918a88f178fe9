# Bounded callbacks on serving loops

A member's serving loop carries many brokers. When one callback takes seconds, they all move to the next loop, and bring the cause with them.
Three bugs of 0.9.0 did that: [nested watches](bugs/nested-watches-crash-members.md), [repeated prefix deletions](bugs/repeated-prefix-deletion-hangs-members.md)
and [exact reads](bugs/exact-reads-after-large-copy-stall-members.md). Each multiplied two sizes that a user chooses.

The rule now: a callback's work is in proportion to the bytes that it received, to one update, or to the requests that it ends. Anything larger has a limit for each batch of events, or runs on a worker.

## Watches

| Step | Bound |
|---|---|
| Find the affected feeds | A radix tree of the feeds is joined with the ordered changed keys. A deleted prefix stays a range of the previous tree. Each node is visited at most once |
| Collect their changes | 1 MiB a batch, and up to 4 MiB for changes of at most 4 KiB. The other feeds restart, so their watchers compare snapshots. One without watchers closes |
| Compare snapshots, and send replies above 4 KiB | The same 1 MiB. The rest waits in a `workQueue`, by connection, user and directory, and for its connection's output |

Closing an unwatched feed matters: a small commit under 1,000 nested feeds would otherwise cost 1,000 restarts, thousands of times a second. Now a request pays for each.

Options that were rejected on paper:

- **Publishing on a worker, or in slices.** The queue of transitions has no bound, retains their trees, and delays every user's watches behind one user's.
- **Seeks in the existing B-tree of feeds.** 1,024 feeds that each differ from one key at another byte cost 1,024 seeks for each update, and no feed is affected, so nothing limits that.
- **Waiting for any backlog of a connection.** Wide reads that fill a link would starve its watches. Only output up to the last large watch reply counts.

`publishChanges` for 100 written keys, in µs, three alternating runs on four cores of a busy machine:

| Prefix feeds | Keys that they cover | 0.9.0 | Now |
|---|---|---|---|
| 10 | 0 | 7.1, 7.6, 6.6 | 3.9, 3.8, 3.7 |
| 100,000 | 0 | 46, 42, 39 | 37, 32, 32 |
| 100,000 | 10 | 74, 78, 69 | 88, 68, 65 |
| 100,000 | 100 | 294, 280, 247 | 420, 365, 354 |

So a watched key costs about 1 µs more, and any other key less. The first version searched a node's children through their pointers, and took 66 to 69 µs in the second row.
The workload `watch` at `--scale small` showed no difference that the machine's load did not hide: in seven alternating pairs, its watch p99 was 7 to 29 ms before, and 10 to 31 ms after, with one run at 235 ms whose reads stayed fast.
`exchange` with 4,000 ranks took 1.21, 1.26 and 1.90 s before, and 1.06, 1.47 and 1.83 s after.
A change beyond a batch's limit arrives as a comparison, which omits a key that was created and deleted in between. A change of over 256 KiB always did.

## Exact reads

An unpublished version is computed on a worker, for each user in turn, and one at a time on a member, which bounds the memory.
A replay starts from the nearest computed version. After each MiB of work it builds a tree and pins it transiently, so reads in descending order do not repeat a large commit either.
Pins that share those nodes count them once. Counting them for each pin would let 200 reads after one copy evict other users' pins.

Publishing after each large commit was rejected: one entry can hold many, and the reads of 0.9.0's entries would stay unbounded.
The cost is two wakeups for a read of an unpublished version, and that a member's loops no longer replay in parallel. Neither was measured.

## Listings and values

One connection's turn has 256 frames, and one version or fetch can resume any number of requests. Each could build a page, with up to 4,096 seeks in a one-level listing.
A second `workQueue` limits a batch to 16 MiB of pages, where a key counts 64 B more, and a seek 1 KiB. That is about 40 full pages. This was found by reading.

## What was read and left

| Work | Why it stays |
|---|---|
| Sorting an update's watched keys, its fingerprints, and its key waits | Linear in the update, whose cost the pipeline bounds |
| Checking a commit's grants, and narrow reads that a version resumes | Linear in the request's bytes, which the memory budget bounds |
| Ending all watches of a deleted job, or all arrivals of a barrier | A few µs for each open request, once |
| Wide reads, fetches of nodes, inspections | They have a queue or a worker |
