# What an ordinary commit costs a member

## Problem

`saturate` at `local` made 225,000 commits/s, and the goal is 372,000. At full size, replication took 71 ms and apply 29 ms. [striped-links.md](striped-links.md) has the links' part.

## Method

`rootcast-bench run --workload saturate --scale local --keys 200000 --warmup 1s --duration 7s`, with a temporary patch that runs only its commits.
*Shared* runs had 18 cores of a virtual machine whose other 14 were busy, and their rates differ by 10% without any change. *Idle* runs had 32 cores to themselves.
*Full size* is the profile of a leader with 8 vCPUs under `jobs` at 160,000 commits/s.

## Where the time went

Microseconds of CPU time for each commit, from the profiles of two shared runs:

| | Leader | Each follower |
|---|---|---|
| Tree builds | 4.1 | 4.1 |
| First use of the tree's pages | 1.4 | 1.4 |
| Execution | 1.05 | 1.0 |
| Socket calls and TLS | 2.5 | 0.3 |
| Requests and replies | 1.8 | |
| Raft, with packing or unpacking | 0.5 | 0.2 |
| Checkpoints, their verification, and zeros for the log | 0.55 | 0.45 |
| Fingerprints for announcements | 0.1 | 0.1 |

The three members cost 31 µs, the brokers 32 and the generator 30. Without the tree and the kernel's socket calls, the members' share is about 8 µs, and no part of it is above 1.1.

## Each change

| Change | What showed it | Gain |
|---|---|---|
| Pending proposals are in pages of consecutive tags | Their map was 3.4% of the leader at full size | 0.38 to 0.24 µs a commit |
| The heap of deadlines has eight children a node | Each level of a removal is a cache miss | 0.22 to 0.17 µs |
| The executor computes the keys' fingerprints | Each frontend loaded and hashed every key: up to 2.4% of the leader at full size, and 3.2% of a follower | That term is gone, and execution takes about 0.03 µs more |
| Frames of up to 2 MiB take the thread for log writes | Above 256 KiB they took the worker, which needs a P before and after | The thread writes 34 MB/s in place of 19, which is the whole log |
| That thread has a time slice of 0.1 ms | It ran for 3.6% of the time, and waited for a CPU for 26 to 31% | It waits for 12%, for nearly twice the bytes |
| A checkpoint is verified with direct reads | Each step evicted 8 MiB of readahead, which the next read again | Three members read 106 MB/s in place of 261 to 299. That is without readahead; the direct reads were not timed |
| An entry is packed once, also for lagging followers | At full size with limiting links, packing was 36% of the leader's Raft loop | With four links of 22 to 25 MiB/s, packing took 0.29 s in place of 0.52, in one pair |

The first six together, alternately on an idle machine:

| Three runs each, in order | Before | After |
|---|---|---|
| `saturate`: thousands of commits/s | 213, 224, 224 | 205, 226, 227 |
| The leader's log write, ms | 2.7, 2.2, 2.4 | 1.9, 1.9, 1.9 |
| Its replication; its apply, ms | 5.9, 4.9, 5.0; 13.4, 14.1, 13.9 | 5.0, 4.3, 4.3; 15.5, 15.5, 15.3 |
| `local`: handoff p99, ms | 8.1, 5.9, 5.6 | 5.8, 5.7, 6.2 |
| Its members' cores | 4.2, 3.7, 3.7 | 3.9, 3.8, 3.8 |
| `dense` at 160,000 commits/s: the leader's log write, ms | 1.5, 1.5, 1.3 | 1.3, 1.0, 1.3 |
| Handoff p50 / p99, ms | 13 / 36, 13 / 33, 11 / 31 | **14 / 249**, 9.5 / 25, 14 / 38 |
| Seconds that the machine's CPUs waited for the host, in all three workloads | 3.7, 2.3, 1.3 | 5.7, 1.4, 5.5 |

**So log writes are a fifth shorter, and no rate or handoff is shown to be better.** The time moved to apply, and the saved CPU time is within the noise of a whole run. The run with 249 ms was not traced.
An earlier comparison without the direct reads had 227, 212 and 228 thousand commits/s before, and 196, 232 and 209 after, with 0.6, 8.0 and 2.0 s of waiting against 8.5, 1.3 and 14.

### Shorter log writes made handoffs slower

The two changes of the thread for log writes were then compared alone, on later code and an idle machine:

| Four runs each, in order | Without them | With them |
|---|---|---|
| `dense` at 160,000 commits/s: handoff p50, ms | 9.2, 10.0, 10.2, 9.7 | 10.8, 13.0, 13.0, 10.4 |
| p99, ms | 39, 29, 31, 28 | 139, 55, 35, 29 |
| `saturate` for 5 s: thousands of commits/s | 244, 245, 191, 242 | 243, 226, 238, 238 |
| Seconds that the CPUs waited for the host | 5.1, 4.3, 27, 2.2 | 3.7, 23, 11, 4.8 |

They lost all four pairs at `dense`, though the host disturbed two of those, and gained nothing in `saturate`. Neither the cause nor which of the two loses was found.
"Revert the larger frames and the short time slice of the log's thread" removes both.

## Wrong guesses

- **That the members' latency limits `saturate`.** A commit spends 11 of its 17 ms in the leader, where a sync takes 2.4 ms and the disk's part of it about 0.3. The rest is run queues.
  But members at a higher priority answered in 8.4 ms in place of 13.5, and made 167,000 commits/s against 163,000. Their batches shrank, and they cost 36 µs in place of 31.
- **That checkpoints cost throughput.** Without any, the rate was 171,000 against 175,000.
- **That builds keep the loops from a P.** With members on four cores each, at 130,000 commits/s of `jobs`, builds on two of the four Ps raised a commit's time in the leader from 3.7 to 4.5 ms. Another run on all four had 6.5.
- **That execution has a large term.** It takes 0.9 µs for a commit of `jobs`: a fifth each for parsing, deduplication and the editor's copy, and the rest in pieces below a tenth.

## Attempts without a gain

Each was a few lines of a temporary patch.

| Attempt | Result |
|---|---|
| A time slice of 0.2 ms for all threads of a member | 152,000 commits/s against 181,000. At `local`, handoff p50 was 1.58 ms against 1.42 |
| The packer compares eight bytes at a time | 322 ns a commit against 318 |
| At most one build in 8 ms | Idle: 216,000, 235,000 and 222,000 commits/s, each directly after a run with 196,000, 232,000 and 209,000. Handoff p50 rose by 0.3 to 1.8 ms |
| At most one in 12 ms | Shared: 166,000 and 187,000 against 149,000 and 177,000 |

Rarer builds thus gain about 5%, but only while nobody reads. A rule that defers a build until a reader waits would gain nothing in `jobs`, whose reads never pause, so it was not built.

## What stands in the way

372,000 commits/s on the 26 hardware threads that a closed loop keeps busy allow 70 µs a commit. On the idle machine it cost 112: 35 in the members, 40 in the brokers and 37 in the generator.
So the brokers and the generator alone exceeded the goal's budget.

A leader whose links are full [still hands over](slow-leader.md#a-successor-without-the-log): six times in 3.5 minutes at the target load.
