# The write set, and the conditional put

## Problem

In 0.8.0, quotas, leases, deletion records, watches and the history each walked the requested operations and switched on
their kinds. That works while an operation is exactly one write of the key that it names. A put that may be skipped, a move
and a sequential put all break that, in every loop. `Sums` also carried sizes, which each reader told apart by position, and
`SetQuotaMarker` changed the caller's first operation.

## Design

`evaluateOperations` turns operations into writes of four kinds (put, append, delete, delete prefix) and results. The rest of
the state machine reads only those. The options below were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Shape | A list in order, which may repeat a key | One final write for each key. Deletion records, the limits on leased keys and stepwise quotas all depend on the intermediate writes, and are in the checksum |
| Sizes | Measured lazily: puts and deletions have an upper bound until an operation or a quota needs a read | Reading every key. A read waits for the previous batch's tree, which ends the overlap of execution and building |
| A failing add | Evaluation keeps the error and continues | Stopping. 0.8.0 reports an ended lease of a later put first, and the message is replicated |
| Unpublished versions | History evaluates the body again on the earlier tree | Keeping the writes for 10 s, at 80 bytes each. Evaluation must therefore read nothing but the tree |
| Grants | Checked on the keys and prefixes that the operations name, before evaluation | Checking the writes. A skipped put has none, and would reveal whether a forbidden key exists. The broker makes the same check, and has no tree |
| Results | `kv.Result` for callers; one varint for each in replies and records | A tagged encoding. The records are in the checksum, and a relay of 0.8.0 rejects a longer reply |
| Quota marker | A field of `Txn`, which the codec encodes as before | A new field on the wire: level 6 must read both. Clearing the marker on decoding: its 5 bytes count against the commit's limit |

`executeTxn` takes the user and the transaction as arguments, so one log record can hold those of several users.
A move needs a range read in `writeSet`, and its second prefix in `Access.CheckTxn` and `FindTxnStartVersion`. Its count fits a packed
result. The moved keys do not: they need a bounded byte field in the reply, or a read of the previous version.

## Equivalence

`TestRandomLogsReplayAsInEarlierRelease` hashes digests, replies, changed keys and every unpublished version of seeded logs, with
level rises, retries and checkpoints. The same file ran in a copy of 0.8.0 (6c69ff6), with `-replay-seeds 500 -replay-output FILE`.
All 3,000 logs of levels 1 to 6 agreed, about 1.03M replies of which 327,000 succeeded. The first 20 seeds of each level are committed.
Those do not reach the splitting of a lease with revoked keys or a TTL of an unknown writer, which have tests of their own.
Four fault runs with a third of the processes on 0.8.0 passed, two of them at level 6.

## Cost

The commits before and after the write set, alternately, on a 32-core EPYC with other tenants. Ranges of three runs:

| Benchmark | Before | After | Allocations |
|---|---|---|---|
| `Operations/put`, µs for 100 commits | 282–335 | 259–319 | 45, 45 |
| `Operations/add` | 479–582 | 397–475 | 655, 255 |
| `Operations/append` | 566–721 | 503–575 | 857, 557 |
| `Operations/mixed` | 1,985–2,673 | 1,882–2,109 | 3,964, 1,964 |
| `Jobs/update/commits=30`, ns to execute a commit | 1,107–1,341 | 1,002–1,131 | equal |
| `Jobs/update/commits=1000` | 1,102–1,180 | 957–1,393 | equal |
| `Jobs/start` | 1,548–1,678 | 1,390–1,902 | equal |
| `PrefixQuotas/quota=8192`, ns | 7,418–8,034 | 7,107–10,132 | 13, 11 |
| `saturate --scale local --duration 24s`, commits/s | 157,849–225,271 | 194,217–208,208 | |

Plain puts cannot be told apart within this noise. They now copy each operation into a write, and may be a few percent slower to
execute: on four shared cores `Operations/put` took 278–289 µs before and 286–297 after, and a longer `Jobs/start` 1,501 and 1,504 ns.
Operations that read gain from reusing the map and the digits of a sum.

## The conditional put

It is two new kinds, and not a flag, so that every earlier release refuses it as an unknown kind.

- **A commit whose puts are all skipped takes a version.** So does the deletion of an absent key. Without one, the version
  before a commit's token would not always be the state that it saw, which is where the Redis gateway reads old values.
- **A skipped put checks no lease and no quota,** because it has no write. It needs the grant.
- **Level 6 must refuse it with the text of 0.8.0,** since refusals are in the checksum. With a TTL that text is "only a put takes one of
  them", which misleads. The Go and C clients recognize it and name the upgrade. A check of the wire revision would not do: it
  says nothing about the store's level. Checked against real binaries: an old store, an old first broker and both are refused, and an old relay passes it.

It touched 45 files, more than the 35 that were estimated for 0.8.0:

| Part | Files |
|---|---|
| State machine | 2: 11 lines of evaluation, and the level's check. None for quotas, leases, watches, deletion records or history |
| `kv`, `wire` and the Go client | 7 |
| C, Python and the command line | 9 |
| Docs | 4 |
| Tests | 6 |
| The checker, its workload and its drivers | 17 |

The Redis gateway's use of it is not counted. Much of the rest was paid once: validation by level, typed results in each
client and in the drivers' protocol. The state machine is now cheap to extend. Each client and driver still lists the kinds by hand.
