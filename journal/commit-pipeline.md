# The commit pipeline

## Problem

A handoff waits for one commit, so the pipeline's latency is most of the main metric. It must also sustain 40,000
commits/s, resume within 1 s of a leader's death, cause no election under load, and run in the deterministic simulator.
The floor is one round trip plus one sync (0.12 + 0.3 ms on this machine).

## Choice

`member.Replica` drives `raft.RawNode` on one event loop, with three workers: log writes, apply, and background work.

| Stage | Batching | Bound |
|---|---|---|
| `Propose` to the loop | One wakeup for all batches that arrive together | 56 MiB, then `ErrOverloaded` |
| Batches to an entry | All that are queued when a batch of events ends | 1 MiB, or one larger batch |
| Replication | Sent before the leader's own sync | 16 MiB or 1,024 appends for each follower |
| Log write | All queued appends share one sync | Follows from the two above |
| Apply | All queued committed entries share one `Publish` | 56 MiB |

No stage has a batching timer: a stage takes whatever arrived while it was busy, so an idle store adds no delay.

- **A new commit index costs no sync.** The append that tells a follower about a commit is answered from memory. The
  index is written with the next entry, or after two idle ticks. A sole voter then needs a guard, because the library
  lets it answer ReadIndex before it has committed in its term, with an index that may be older than before a restart.
- **Forwarding is our own message.** Raft's `MsgProp` has no reply, so a follower could never say "not applied", and
  the follower would stamp log time. A forward names the term, is sent once, and is answered in the same write as its append.
- **Three kinds of connections** to each peer: control, bulk, and one for each checkpoint transfer. Each is pinged,
  because after a partition TCP's retransmission backoff would delay recovery.
- **The loop never reads the disk.** `raft.Storage.Entries` is synchronous. Below the in-memory tail it returns no
  entries and starts a background read; the leader sends an empty append and asks again after the next heartbeat.
  The alternative, a transfer for any lag beyond the tail, would copy the whole store after a restart of a few seconds.
- **Transfers come from memory.** State is immutable, so the leader streams its newest state, not its last checkpoint.
  [catch-up.md](catch-up.md) says how far the log is truncated.
- **Digests.** Members publish at different indexes, so all of them also publish at each multiple of 256. A member stops
  when a majority of the voters differs from it. A difference from one peer is only logged and counted.
- **A disk error discards the Raft instance.** That is the only way to make the library step down at once, and the
  state on disk is unknown after a failed sync. The state machine is kept, so recovery does not reload the checkpoint.

## Measurements

`go test ./internal/member -run '^$' -bench Commit`: three replicas in one process, TLS on loopback, fsync on one shared
disk, two random keys a commit, closed loop, from `Propose` to the proposer's update. The machine (32 cores) was shared
with other work, at load 19 to 39. Ranges are over three runs of about 1 s, except where stated.

| In flight | Through | Commits/s | p50 ms | p99 ms | Commits an entry | Commits a sync |
|---|---|---|---|---|---|---|
| 1 | leader | 1,240 to 1,540 | 0.61 to 0.74 | 1.1 to 2.0 | 1 | 1 |
| 1 | follower | 840 to 1,480 | 0.63 to 1.07 | 1.4 to 3.1 | 1 | 1 |
| 64 | leader | 35,000 to 45,000 | 1.2 to 1.5 | 4.3 to 6.0 | 20 to 23 | 25 to 27 |
| 64 | follower | 25,000 to 36,000 | 1.5 to 2.1 | 5.4 to 9.2 | 22 | 26 to 28 |
| 4,096 | leader | 103,000 to 131,000 | 22 to 27 | 140 to 212 | 79 to 89 | 460 to 600 |
| 4,096 | follower | 145,000 to 148,000 | 16 to 20 | 151 to 238 | 85 to 101 | 360 to 570 |

These runs had no election. The saturated rows were not profiled; their p99 is unexplained. All three members share one
Go heap here, which real members do not.

## Elections

The library draws its timeout from `crypto/rand`, which a seed cannot replay. So only the leader ticks the node, and
followers call `ForgetLeader` and `Campaign` from their own timer.

Simulated time from the leader's death to the next commit, 40 seeds, 3 and 5 voters, 50 ms ticks:

| Timer | Connections close | Silent death |
|---|---|---|
| Random, 8 to 16 ticks; in turns after a close | median 36 ms, worst 61 ms | median 462 ms, **worst 2,067 ms**, 3 of 40 above 1 s |
| In turns, two ticks apart, from tick 9; random only after that | median 36 ms, worst 61 ms | median 434 ms, worst 460 ms |

Wrong guess: that a random timeout of 400 to 800 ms meets the 1 s goal. It has only eight values, so votes split often,
and each split costs another timeout. These figures predate the rule that a candidate syncs its term before it asks for
votes (see member-bugs.md), which adds one sync.

Votes wait for syncs, so a member without a leader does not count ticks during its own write, and the timeout doubles
after each term without a leader. Tests elect and commit with 2.1 s for every write.

## Large commits

Wrong guess: that a separate control connection keeps a 32 MiB commit from causing an election. Heartbeats do not queue
behind the data, but they need the loop, and the loop copies the entry several times. In a normal build the longest gap
between ticks was 120 to 190 ms at load 25, and up to 630 ms at load 170 (96 commits of 32 MiB, no election with the
fix below). With the race detector on two cores the gap regularly passed the election timeout, the
election failed the proposal, the client sent it again, and that caused the next election.

Three 16 MB puts through three brokers, race build, all processes on two cores, machine shared:

| Change | Seconds for each put | Extra elections |
|---|---|---|
| None (one run) | 14.2, 7.0, 16.5 | 7 |
| Marshal in place; announce the batch and suspend timeouts, 1 tick for 256 KiB (two runs) | 4.3 to 7.1 | 1, 0 |
| 1 tick for 128 KiB; brokers stay during that period (three runs) | 3.5 to 8.6 | 1, 1, 0 |

Marshalling in place alone gave p50 345 ms before and 224 ms after for a 32 MiB commit in a normal build. That is a single
pair: the next run of the old build hung, probably on a proposal lost to an election, which the benchmark did not detect then.

The remaining election comes about when the batch arrives, apparently before the member can announce it. It does not
repeat, because the late announcement covers the second attempt.

The cost: a leader that dies silently while a large commit is in flight is replaced after 0.4 s for each MiB of it (at most
12.5 s) instead of 0.45 s. A closed connection still starts an election at once. Not built: splitting a large batch into
1 MiB entries, which needs no grace period but makes partial batches replicated state. A resent commit is replicated again,
because deduplication happens at apply.
