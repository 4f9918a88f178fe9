# Deduplication of commits

## Problem
A client retries a commit through other brokers and leaders, so one transaction can enter the log several times. It must
apply once. A refusal must be final too: otherwise a delayed attempt could succeed after the client was told "not
applied". The records are replicated state, so they must be bounded, evicted identically on every member, and cheap to
snapshot, because each `Publish` captures the whole state.

## Which records to keep
| Option | Verdict |
|---|---|
| The highest sequence of each client | Rejected. One client runs many commits at once and they reorder, and 250,000 short-lived clients need an expiry rule anyway |
| Successes only | Rejected. A duplicate of a failed condition would be evaluated again, and could apply |
| Every outcome by exact (client, sequence), evicted in log order | Chosen |

A commit carries a log index that was applied before its first attempt, so its record is always at a higher index. The
horizon is the index of the last evicted record. An unrecorded commit whose index is not below the horizon is therefore
certainly new. Any other gets `ErrOutcomeUnknown`. The argument fails if the carried index is from the future, so such a
commit is refused as invalid.

## Representation
Records are encoded into append-only segments of up to 4,096 records. A snapshot copies two slice headers, and eviction
drops one segment. The index is a chained hash table whose chains run from newer to older records: a lookup stops at the
first evicted record, so eviction does not touch it.

10M lookups and insertions, with 2,097,152 records retained, three runs each. The 32-core machine was shared and heavily
loaded (load average above 38), so the times are only roughly comparable.

| Index | Time for each commit | Memory | Holds the replies | Snapshot |
|---|---|---|---|---|
| Go map, plus a ring of IDs for eviction | 647 to 771 ns | 208 MiB | no | full copy |
| Segments and chains (chosen) | 558 to 615 ns | 108 MiB | yes | constant time |

The map was a throwaway measurement of a few lines. The gain is in memory and snapshots; the times are close. Open
addressing was considered and not built: it needs a deletion for each evicted record, or its probe sequences grow forever.

The index starts with 64 slots and grows 32 times at once. Doubling would rebuild an index of a million records on the
apply path; this way the last rebuild covers 65,536.

On the same machine, `BenchmarkApply` takes 1.4 µs and one allocation for a blind put of 150 bytes, and 3.2 to 3.6 µs for
an add, both without building the tree. `Publish` without writes takes 1.6 µs.

## Limits
- The default covers 52 s at 40,000 commits/s, and 10 s at 200,000. A retry after that gets `ErrOutcomeUnknown`.
- Records are also bounded in bytes, because a reply can hold 100,000 sums. Such commits shorten everybody's window.

## The quota must not depend on batching either
The exact size of the store is known only when the tree is rebuilt, and members rebuild at different points. A cheap
upper bound may therefore accept a commit, but only the exact size may refuse one. From feature level 5, a commit that would
be refused gets [credit for its own prefix deletions](bugs/shrinking-commit-exceeds-quota.md).
