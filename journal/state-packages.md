# One package for each subject of the replicated state

`statemachine` had about 7,000 lines in which any method of `Machine` could read any field. The rules for leases,
barriers and quotas were methods of the machine, so nothing showed which state a rule depended on.

| Package | Lines | Its boundary |
|---|---|---|
| `txn` | 1,340 | Takes operations and the level, and returns a write set |
| `lease` | 1,300 | Reads write sets, and returns the keys to delete |
| `barrier` | 1,410 | Takes arrivals, and returns events or a complete round |
| `dedup` | 570 | Takes attempts and replies |
| `policy` | 220 | Takes a `kv.Policy` or a job command |
| `history` | 750 | Takes a `history.Update`. Members import it directly |
| `replicated` | 180 | Levels, record kinds and the checksum hash |
| `statemachine` | 1,960 | Entries, the order of effects, the header and the digest |

A subject gets a `replicated.Context` by value: the version, log time, level and policy. Two alternatives were rejected
without being built. An interface back to the machine would let a subject commit in the middle of its own change, and hide
the order of effects. A shared pointer to those fields would let every subject advance the version.

## What stayed, and why

- **Allgather** (`gather.go`). A release selects values by the round's callers, deletes keys at versions of its own, and
  extends TTLs while ranks wait. It needs three subjects and the version.
- **The pace of expiry, merged commits, and the end of a job.** Each is an order of calls to several subjects.
- **The quota ledger is in `txn`, not `policy`.** It reads each write's growth and measures the tree lazily. Moving it would
  export the measuring state of the write set.
- **The header and the digest.** Their formats interleave the subjects' fields in the order in which levels added them. One
  field covers both the deletion records and the staged batch.
- **Staging and packing** are formats of log entries.
- **Most tests.** They apply log entries and restore checkpoints, so they test the joins too, and a copy of the machine's driver
  in each package would test less. The tests of one data structure moved. A few limits are exported for those that stayed,
  and each table reports its sizes through one method.
- **Aliases** of the levels, `BarrierEvent` and `CommandTime`, so that a member needs only `statemachine` to apply the log.

## Evidence

The golden digests of release 0.8.0 cover levels 1 to 6. For level 7, the generator of `replay_test.go` was extended once with
arrival sets, allgathers, moves, merged commits, job commands, memory limits, pauses and elections, and also hashed the
checkpoint records, events and deadlines. The code before and after gave the same 1,400 digests (200 logs for each level).

Alternating runs on two cores of a busy machine, so the times show only that there is no large change:

| Benchmark | Before | After | Allocations before, after |
|---|---|---|---|
| `Apply/put` | 1,229, 1,141 ns | 1,105, 1,041 ns | 0, 0 |
| `Apply/add` | 2,560, 2,596 ns | 2,347, 2,445 ns | 1, 1 |
| `Operations/put` | 289, 309 µs | 279, 259 µs | 47, 47 |
| `Operations/mixed` | 2.84, 2.80 ms | 2.80, 2.70 ms | 1,987, 1,987 |
| `PublishWithoutWrites` | 2,860, 2,603 ns | 2,516, 2,317 ns | 19, 19 |
| `LargeBarrier` | 41.0, 41.0 ms | 38.5, 40.5 ms | 16,312, 16,312 |
| `Claims/batch=20000` | 7,597, 8,586 ns | 8,773, 8,229 ns | 27, 27 |
| `Renewal` | 406, 402, 370, 435, 474 µs | 568, 414, 418, 440 µs | 508, 508 |

One of those logs wrote a checkpoint that could not be imported, before and after the split. Its memory limit had fallen, which
lowered the limit on keys with a lifetime below their size. Every commit was then refused, even the deletion at the end of a job,
whose leases were already removed. The limit now refuses only growth. That changed 24 digests of level 7, and none of a lower level.
