# The read path: pulls, the entry cache and read-ahead

## Problem

At the [baseline](baseline.md), a broker that was behind waited for the next announcement, and every read walked the hash
tree. A handoff therefore took half an announcement interval more than its commit. Each commit also replaces the root and
a path below it, so brokers fetched inner nodes again for keys that had not changed: 1.5 nodes for each key read.

## Options

[architecture.md](../docs/architecture.md#reads) has the design, and `internal/server/read.go` and `internal/broker/fetch` the code.

| Option | Mechanism | Broker flag |
|---|---|---|
| Pulls | A read with a newer token asks the parent for the version at once | Always on. `--read-path=tree` has only this |
| Entry cache | Items and absences are cached by key, and invalidated by the announcements' fingerprints. One request pulls the version and fetches the keys | The default |
| Read-ahead | Six distinct misses in one key range within 50 ms fetch up to 128 entries of that range | `--read-ahead` |
| Audit | Every answer from the entry cache is compared with a tree walk, and a difference stops the broker. It is a check, and was not timed | `--read-path=audit` |

## Measurements

    rootcast-bench run --workload jobs --scale local --warmup 2s --duration 6s --broker-arg=--read-path=tree

Commit 8272005, on an otherwise idle virtual machine with 32 cores. Medians of three alternating runs, with ranges; times
in milliseconds. Steal is the time for which the cores waited for the shared host's in each run. The baseline's row is from
another series, with runs of 10 s, and its fetches are scaled to 6 s. No run had a failure or a violation.

| `jobs` | Handoff p50 | Handoff p99 | Read p50 | Read p99 | Cores: members, brokers | `member_fetch_count` | Steal, s |
|---|---|---|---|---|---|---|---|
| Baseline | 16 (15 to 32) | 68 (59 to 330) | 1.6 (1.4 to 6.5) | 20 (20 to 55) | 7.6, 10.7 | 950,000 | 93, 15, 1 |
| Pulls | 5.0 (4.1 to 8.3) | 12 (8.4 to 22) | 1.2 (1.0 to 1.8) | 4.0 (2.8 to 7.8) | 5.9, 6.4 | 1,132,000 | 12, 1, 54 |
| **Entry cache** | 3.9 (3.6 to 5.6) | 8.3 (7.9 to 15) | 0.79 (0.74 to 1.1) | 2.5 (2.1 to 4.6) | 5.0, 4.5 | 327,000 | 2, 0, 43 |
| And read-ahead | 3.9 (3.7 to 4.0) | 8.9 (8.1 to 12) | 0.80 (0.76 to 0.82) | 2.3 (2.3 to 3.5) | 5.1, 4.2 | 287,000 | 1, 0, 14 |

| `zipf` | Handoff p50 | Handoff p99 | Read p50 | Read p99 | Cores: members, brokers | `member_fetch_count` | Steal, s |
|---|---|---|---|---|---|---|---|
| Pulls | 4.6 (4.2 to 4.6) | 12 (11 to 16) | 1.2 (1.2 to 1.2) | 4.0 (3.4 to 4.4) | 7.2, 6.8 | 3,060,000 | 0, 2, 6 |
| **Entry cache** | 3.9 (3.8 to 3.9) | 9.5 (7.8 to 10) | 0.88 (0.88 to 0.90) | 2.3 (2.3 to 2.4) | 5.6, 4.3 | 601,000 | 0, 0, 1 |
| And read-ahead | 4.1 (3.8 to 4.1) | 10 (8.7 to 12) | 0.92 (0.88 to 0.95) | 2.4 (2.2 to 3.0) | 5.7, 4.4 | 602,000 | 0, 5, 0 |

Fetch counts varied by about 1%. A fetch is a node in the first rows, and a key in the others. The row for pulls also has
every other change since the baseline, so its CPU gain is mostly [the event loop's](wakeups.md), and part of its p99 gain is
[the member's](handoff-latency.md).

## Choice

- **Pulls** remove the wait for an announcement: the handoff's p50 exceeds the commit's by 1.1 ms in place of 11 ms.
- **The entry cache is the default.** It cuts fetches by a factor of 3.5 on `jobs` and 5 on `zipf`, and the brokers' CPU time by about a
  third. On `zipf` 97% of the keys read still come from a member, so there the gain is a cheaper miss, not more hits.
- **Read-ahead is off.** On `jobs` it saves 12% of the keys fetched on a miss (the count omits the entries that it lists), and
  no latency or CPU time beyond the ranges: most requests with several
  keys still miss one, and one miss costs the whole round trip. That explanation was not tested. It also turns off the announcement
  filter, because the parent does not know the keys that were read ahead. It should pay where ranks read consecutive keys one
  request at a time over a slow link, which was not measured. Release 0.4.0 deleted it, since no measured workload gained: e61866b is the last commit with `--read-ahead`.

## A mistake: volatility in versions

A read that misses also fetches those of its cached keys that are likely to be overwritten before the reply, to avoid a second round
trip. The first rule took a key within 8,192 versions of the head as volatile. On a quiet store that is every key. One index
conflict then refetched a whole read, and the new copies evicted other entries, which caused more misses: 3.6M fetches in 10 s
for 100,000 cached keys that never changed. Since 5bf32a9 a key is volatile only if it was written in about the last 150 to 300 ms.

## Sharing a fetch defeated that rule

At a relay under `zipf`, the hottest keys are always in flight, so a read with several keys left them out of its own fetch. They were
overwritten before that fetch returned, and the read fetched all its keys again: the members served more keys than the clients read.

| Option | Result |
|---|---|
| Share only if all of a read's keys are in flight | Not built. Brokers that each read some common new keys and one of their own would fetch the common ones once each |
| Share no key that was recently invalidated | Not built. It has the same fault when the common keys are overwritten once |
| Remember the keys that still missed after a fetch, and do not share those | **Chosen** |

`zipf` with two relays of 30,000 keys/s each, 20,000 commits/s and `--link-delay 3ms`, two alternating runs on a busy machine: the members served
1.04 and 1.01 keys for each key read before, and 0.93 and 0.89 after. Read p50 fell from 17.2 and 17.3 ms to 11.4 and 13.3 ms.

## Sizes of the caches and of the index

Broker CPU time for each key read in `saturate`, with 2 brokers unless noted. Single runs on a busy machine, which vary by about 15%.

| Change, each on top of the previous | Before | After |
|---|---|---|
| Prefetch the buckets and records of a read's keys, as the Redis gateway did | 1.70 µs | 1.49 µs |
| The same before a reply's keys are stored, and with prefetch instructions in place of loads | 1.49 µs | 1.32 µs |
| Shorter varint paths in the codec (`BenchmarkReadRoundTrip`, the best of 5 runs) | 585 ns a request | 352 ns |
| An entry cache of 24 MiB in place of 16, with 4 brokers | 1.70 µs; 58% of the keys fetched | 1.41 µs; 50% |

A fifth of the keys of `jobs` are cold or absent, and always miss. Most other misses are for lack of capacity, so the entry cache now gets three quarters of
the budget. The price is that a leaf keeps 8 MiB of nodes and chunks in place of 16, so it fetches a value above that size again for each reader. A quarter
of a small budget is too little for tree walks: `TestRandomReadsEqualTheTree` (128 KiB) then lost over half of its reads to its link resets. So nodes keep half up to 8 MiB, and always on the tree and audit read paths.

The rest of the profile is flat: a quarter in the cache, and about a tenth each in system calls, the codec, allocation and Go maps.
[read-cost.md](read-cost.md) continues with huge pages, admission on the second miss and the allocations of a miss.

No gain: prefetching four buckets ahead while an announcement invalidates keys (2.6% of the broker's profile before, 2.5% after).
