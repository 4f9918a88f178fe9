# The cost of commands

## Problem

Release 0.9.0 measured work and memory in log bytes. A copy of 31 MiB has under 100 of those, and an append of 5 bytes rewrites 32 KiB.
Six bugs followed, four of which ended in `out of memory`: see `replayed-copies-exhaust-memory` and its neighbours in [bugs/](bugs/).

## Design

The executor counts one `txn.Cost` for each command: scanned keys, written keys, lifetimes and copied bytes. It depends only on the log.
Time, retained memory and rewritten nodes are derived from it, and 64 ns of that time count as one byte wherever a limit is in log bytes.

| User | Rule | Replaces |
|---|---|---|
| A build | Ends at 32 MiB or 250 ms, or when its nodes fill the room beside the tree | No limit but each 256th entry |
| A replay's batch | The same, at 128 MiB | 128 B for each write |
| An exact read's segment | 1 MiB of retained bytes | Its own estimate |
| A checkpoint, the kept log, the tail in memory | The larger of size and work | Size |
| A follower's backlog | 8 MiB, divided by the recent ratio of work to size | Size |
| Large commits | The leader completes none while 0.5 s of them are unapplied | Size, and nothing in an idle store |
| Admission, from level 8 | A user's unpublished work; an entry's copies; a commit's rewrites | The range allowance alone, which stays |

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Admitting a commit whose cost is unknown until it runs | Each entry says how many before it the leader had not published, in about 4 bytes. The state machine knows their cost, and refuses a costly commit of a user that has about 0.5 s of its class there | A share of log time, like the range allowance: a fixed rate caps fast machines and does not protect slow ones. Holding proposals at the leader: by the time it sees one slow entry, it has proposed hundreds. A worst case from the request: it would parse every commit on the Raft loop, and charge a claim as 128 keys |
| Large commits | The stager waits, by the cost of their listed operations | Refusing them, after which the client sends megabytes again |
| The limit on appends | A quarter of the quota, from 32 to 384 MiB | `MaxCommitBytes`, which refuses the documented 10,000 appends of 30 KiB on any machine |
| An entry of level 7 that rewrites the store | The member drops its published tree, history and list of changed keys, serves nothing, and publishes a reset | Publishing within an entry, which gives one index two states and cannot split one commit. Doing it only in a replay: the entry can be above the stored commit index, and a follower applies it live |

## Wrong guesses

- A commit that was refused before it copied was still charged its bytes, so 4,000 refusals filled the backlog. The amplification test found that.
- Truncating the stored log by work changed nothing for an absent member: Raft served it from the 32 MiB in memory.
- A scanned key was charged 50 ns whatever its length. Conditions on keys of 1 KiB took 15 times their estimate: others waited 3.4 s, and a restart took 24 s. With 50 ns more for each 64 B, those are 1.0 s and 2.0 s.
- The editor first counted rewritten chunks against its buffer. That frees nothing while the tree is published, and made [interleaved appends](bugs/interleaved-appends-end-other-leases.md) 30 times slower.
- One backlog for all costly commits let bulk appends [starve](bugs/backlog-refusals-starve-small-commits.md) the same user's commits of 20 puts. The floods below ran with that one backlog.

Reading for the same mistake found four more: a commit that alternates appends and copies of one value was quadratic; a refused copy first cloned up to 200 MiB;
the expiry after a commit of TTL keys could end one large lease for each 4,096 of its credit; and each abandoned allgather visited all keys under its name.

## Results

All figures are from 5 cores of a shared machine with a load average of 30 to 50, so only large differences mean anything.

`TestAmplification` has 34 shapes. Reduced to the calls that 0.9.0 has, its first 27 failed there in 8 of the runs at level 7, with up to 631 MiB of heap and 451 MiB of nodes against bounds of 240 and 160.

A member with 6 GiB that 0.9.0 left crashing on one commit of 92,340 appends serves again 3.0 s after its start, with a peak of 4,660 MiB. `backup --data-dir` takes 6.6 s under the same limit.

One run of each flood for 12 s, through 8 brokers, on three members with `RLIMIT_DATA` of 1 GiB. No member exited, and no call or lease of another user failed.

| Each commit of 200 to 8,000 callers | Other user's slowest put, s | Restart of all members, s |
|---|---|---|
| 1,500 puts with a TTL | 0.6 | 1.1 |
| The same from 50 users | 1.0 | 1.3 |
| 2,000 deletions | 0.7 | 1.1 |
| 1, 50 or 950 appends to values of 30 kB | 0.1, 0.4, 0.4 | 2.5, 3.0, 1.4 |
| A copy of 128 keys | 0.6 | 1.4 |
| The same from 50 users | 1.2 | 1.7 |
| A copy of 15 kB, two runs | 1.7, 0.1 | 1.0, 0.5 |
| A copy of 120 keys of 1 KiB, before and after the charge for long keys | 0.8, 1.1 | 21.8, 10.1 |

The last restart was slow because of [the garbage collector](bugs/opening-heap-limit-slows-restart.md).

### Restart after 25 s of load

Three members with `RLIMIT_DATA` of 4 GiB, two brokers and the load shared 4 cores of a machine whose load average was 44 to 160. All members were killed, and the time is until a put succeeded.
The builds alternated: 0.9.0, and "memory: keep the heap small while a store is opened under an rlimit". No member exited, and no call or lease of another user failed.

| Each commit | Callers | 0.9.0, s | Now, s | Thousand commits, 0.9.0 | Now |
|---|---|---|---|---|---|
| A move of 100 keys with values of 100 B | 200 | 22.3, 20.5, 21.1 | 1.6, 3.0, 1.7 | 73, 60, 68 | 67, 58, 66 |
| 13 appends to values of 2,040 B | 2,000 | 3.4, 4.4, 3.7 | 1.4, 1.6, 1.4 | 61, 79, 59 | 60, 62, 58 |
| A copy of 120 keys of 1 KiB | 200 | 98.4, 89.4, 89.7 | 2.7, 4.2, 4.8 | 50, 40, 41 | 35, 40, 38 |
| 100 puts of 100 B | 200 | 0.7, 0.9, 0.8 | 0.9, 0.9, 0.6 | 118, 121, 121 | 119, 123, 132 |

The third run of copies on 0.9.0 is from an earlier series, beside an earlier build of this release.

### Time for each estimated unit

`BenchmarkAmplification` divides the time to execute and build each shape by its estimate. These are single runs on one core of that machine, of its shapes and of about 45 temporary variants.

| Shape | Before the last corrections | After |
|---|---|---|
| Appends to inline values of 2 KiB | 2.2 to 2.5 | 0.7 to 1.1 |
| 99,000 deletions of short prefixes, and of deep ones | 2.1, 1.2 | 0.8, 0.6 |
| 30,000 deletions of prefixes of 1 KiB | 2.4 | 1.4 |
| Range deletions | 3.7 | 1.7 |
| Copies, moves, TTLs, revocations, conditions on keys, and appends to chunks | 0.1 to 0.9 | 0.1 to 0.9 |
| Scattered small writes among 40,000 to 500,000 keys, in small builds | 1.1 to 3.3 | 0.8 to 2.2 |
| The same among 40,000 keys of 1 KiB | 4.8 to 9.1 | 4.2 to 8.1 |

[Prefix conditions](bugs/prefix-conditions-of-many-users-end-leases.md) were corrected afterwards.
The last row is open. Its time goes into copying and hashing inner nodes. That depends on the neighboring keys and on batching, so no decision of the state machine can count it.
A flood of 1,300 such adds in each commit delayed another user by 0.5 s, and the restart under 1 GiB took 6.7 s.

## What it costs

Release 0.9.0 and this build alternately, three times each. `rootcast-bench run --scale local --keys 100000 --warmup 1s --duration 3s`, and Go benchmarks. The bench runs include other changes of this release.

| | 0.9.0 | Now |
|---|---|---|
| `saturate`, commits/s | 75,785, 58,059, 95,375 | 86,851, 67,861, 43,193 |
| `scheduler`, claims/s | 27,289, 17,285, 27,207 | 27,447, 22,919, 37,562 |
| `BenchmarkRestart`, s | 1.08, 2.76, 0.85 | 1.03, 1.03, 0.78 |
| `BenchmarkApply/put`, ns | 1,040, 1,068, 1,028 | 1,109, 1,131, 1,282 |
| `BenchmarkClaims/batch=200`, ns | 7,805, 12,327, 7,868 | 8,179, 8,481, 9,395 |

The executor takes about 65 ns more for a commit. The other differences are within the noise, since other loads shared that machine.

These runs alternated on 32 AMD EPYC cores without other load, at "tree: count forced builds as work, and bound a prefix lookup". Each has `--keys 200000 --warmup 1s` and its own release's generator.
No call failed, and no answer was wrong. All ranges overlap, except that of the handoff p50 beside a job's start.

| | 0.9.0 | Now |
|---|---|---|
| `saturate --scale local --duration 16s`, commits/s | 199,712, 220,791, 211,690 | 207,467, 231,939, 224,715 |
| The same, million reads/s | 1.77, 2.09, 1.89 | 1.83, 2.15, 2.07 |
| `scheduler --scale local --duration 3s`, claims/s | 36,498, 38,278, 37,190 | 36,463, 35,646, 39,138 |
| `jobs --scale local --read-rate 0 --duration 5s`, handoff p99, ms | 6.3, 6.0, 6.0 | 6.4, 5.8, 5.6 |
| `exchange --scale dense --exchange-mode fence --duration 6s`, s | 2.23, 2.21, 2.05 | 2.16, 2.24, 2.07 |
| Other jobs' handoff p50, ms | 22, 19, 21 | 25, 22, 28 |
| Other jobs' handoff p99, ms | 66, 92, 68 | 62, 65, 77 |

Two earlier comparisons were discarded. One had heavy steal time, and gave 4,600 to 35,800 claims/s for 0.9.0 and 8,900 to 15,200 for the new build.
The other recorded only the handoff p99 of `jobs`: 7.7, 5.6 and 5.8 ms for 0.9.0, and 8.8, 6.5 and 6.5 ms for the new build.

A flood of costly commits now ends in retries and not in a queue. All users with full access share one backlog, so one such job's flood also makes another's commits retry, unless they are of a cheaper class.
