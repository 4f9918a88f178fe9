# Operations at their limits

## Problem

The workloads of `rootcast-bench` use short keys, small values and small commits. Nothing had timed the inputs at the
documented limits, or what one of them does to other jobs. `test/costs` runs each operation at 1, at a tenth of its limit
and at its limit, beside 500 handoffs a second ([docs/operation-costs.md](../docs/operation-costs.md)).

The figures here are single runs on a shared 32-core machine, with load averages of 20 to 50, so only large ratios count.
"Stall" is the handoff p99 during the operation. It is about 10 ms without one.

## What was found

| Input | Cause | Change | Before | After |
|---|---|---|---|---|
| Deleting a prefix of 1,000,000 keys with a TTL | Each key left three B-trees | A treap with subtree summaries | Stall 3,650 ms | 3 ms; 27 ms with leases |
| 1,000 leases of 1,000 keys expire together | Every entry ends 4,096 keys, and 500 entries a second queued behind each other | The leader keeps one entry unapplied during a mass expiry | Stall 4,650 ms, for 5.0 s | Stall 119 to 255 ms, for 7 to 10 s |
| 25,000 deletions of prefixes with 40 keys | Each rebuilt its own path, on one thread | One parallel pass for the batch | Stall 920 ms | 120 ms |
| 100,000 deletions of prefixes with one key | A scan for each, and a flush after every 512 | The same | Stall 770 ms | 255 ms |
| 45,000 appends to a key, between prefix deletions | A deletion stopped the merging, so each append copied and hashed a chunk | The editor buffers a value's tail | Stall 1,080 ms | 220 ms |
| 15,000 adds of 1 KiB keys, between prefix deletions | A map lookup for every prefix of every key: quadratic in the key's size | A radix tree, `kv.PrefixSet` | Stall 1,580 ms | 310 ms |
| Appends to 10,000 values of 30 KiB | Each chunk was built on the heap, and copied to its node | Chunks are built in place | Member grows 485 MiB | 295 MiB |
| One-level listing of 1,000,000 directories | A seek from the root for each | Scan up to 32 keys before a seek | Broker 1,990 ms of CPU | 810 ms |
| Redis read of 10,000 values of 3 KiB | `append` grows a large buffer by a quarter, which allocates five times its size. The leaf stayed at its memory limit | Buffers are sized once | Broker 2,160 ms of CPU, stall 570 ms | 800 ms, 21 ms |
| `rootcast txn` with a value of 16 MiB | `bufio.Scanner` searched the line again after each 4 KiB | Resume the search | 1,510 ms | 705 ms |

The editor's changes landed together, and its rows were measured with the large-entry change below. Reading the code found one
more, which was not timed: `EXEC` scanned all keys that it had read for each `ROOTCAST.DELPREFIX`.

## Keys with a lease or a TTL

The digest has the sum of the attachments' checksums, and limits depend on their size and on each lease's key count. Those
must be the same as in the first release after every entry, so a deletion cannot be spread over entries.

| Option | Verdict |
|---|---|
| Keep the B-trees, scan the range for the sums, and delete lazily | Not built: still linear, and every lookup would have to skip deleted ranges |
| A persistent treap by key, whose nodes hold the sums and the least deadline | Chosen. It also replaces the index of the keys' deadlines |

The index from a lease to its keys is in another order, so it cannot lose a range at once. It keeps stale elements, which each
entry sweeps 64 at a time. Like the quotas' bounds, a stale count may only accept a commit.

A binary tree has more cache misses than a B-tree, so ordinary writes were expected to be slower. They are faster, because each
published state makes the next write copy its path, and the B-trees' nodes were large. `BenchmarkLimitedPuts`, two runs each:

| µs for each commit, among a million keys | TTL | Lease | Allocated |
|---|---|---|---|
| B-trees | 36, 38 | 38, 39 | 7.7 KB |
| Treap | 27, 28 | 33, 37 | 3.2 KB |
| Treap that subtracts a removed attachment instead of reading both children | 25, 25 | 32, 35 | 3.2 KB |

## Mass expiry

The bound of 4,096 keys for each entry was meant to prevent this stall, and its test passed, because it applied entries one by one.

| Option | Verdict |
|---|---|
| A budget for each millisecond of log time | Rejected: it changes how logs apply, a lease is indivisible so it needs a replicated debt, and any fixed rate is wrong on some machine |
| Hold proposals whenever the apply worker lags | Not built: at saturation the worker would idle during each replication |
| Hold them only while the applied state has an overdue deadline | Unreliable: stalls of 102 ms in the median of three runs on an idle machine but 2,638 ms in one, and 117 to 1,425 ms in five runs under load. Leases that end a few at a time can outpace the apply worker without reaching the bound |
| Hold them while the last update expired at least 1,024 leases and keys | Chosen: 119 to 255 ms in five runs under the same load. The expiry takes longer, and no format changes |

The entries that were proposed before the first such update was published still queue. That is most of the remaining stall.

## Large entries

A commit of 32 MiB was copied seven times on the leader and three times on a follower, and a fresh page costs 0.7 ms for each
MiB here, several times that under load. Sending and receiving the entry by reference removed two and one. The effect on the
stall, 690 ms before and 370 to 650 ms after, is within this machine's noise.

Huge pages were a wrong guess: touching 128 MiB took 2.9 to 4.1 ms for each MiB with `MADV_HUGEPAGE`, and 0.7 ms without.

## What remains

- A commit delays all later ones until it is replicated, synced and applied. Four copies on the leader remain: into the shard's
  batch, behind the entry's header, inside Raft, and into the log's frame. Only smaller limits would remove the delay.
- An append rewrites its value's last chunk. One commit that appends to many large values therefore costs up to 32 KiB for each, not its own size.
- A Redis command of 30 MiB is in a leaf's memory four times, which is above its soft limit, so the leaf collects garbage throughout.
- A read with 10 MiB of keys shares the ordered link with other reads.

## Release 0.3.0

The suite ran once on c0f8e13, except that a time limit cut off some read cases, and the last eight ran without the `user` driver. No cost grew faster than its input. It found two things, and neither is fixed.

- **`get-long-keys` and `get-deep-keys` fail through Redis at 10,000 keys,** the first also in 0.2.0. The command's own memory in the gateway lowers the broker's budget for requests to 4 MiB, which the
  read then exceeds on every attempt. Admitting a lone request would fix that, and needs a new check of the 128 MiB bound.
- **A read of 16 MiB takes half as long again as in 0.2.0.** The candidates are the [smaller TCP segments](segment-size.md), and a loop that [sends one large reply in each batch](exchange.md).
