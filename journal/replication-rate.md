# What held replication to 65 MB/s

## Problem

With 12,100 brokers the store made 151,000 of 160,000 commits/s, and a commit spent 167 ms in replication ([scale-0.9.0.md](scale-0.9.0.md)). Each follower's stream carried 65 MB/s.
About 10 MB waited in the leader's own output, while half of the samples found no unsent byte in the socket.

## Cause

The first suspect was TCP: one stream, with Reno. But three limits, which keep one client from delaying a loop's others, also applied to the links between members:

| For each connection and batch | Before | Between members now |
|---|---|---|
| Chunks of up to 64 KiB that a flush writes | 4 | 32 |
| Unsent bytes that the socket accepts | 256 KiB | 2 MiB |
| Input of an accepted connection | 64 KiB, or the rest of one large frame | 8 large frames, or 5 MiB |

So the rate was bounded by the rate of the Raft loop's batches: 256 KiB in 4 ms is 65 MB/s. That loop is about two thirds busy at this load, and also waits for a P.

A follower that fell behind then added to it. Its appends are held, and were packed again when they were released, which took 0.12 cores of that loop. A held append now keeps its packed entry.

## Results

`BenchmarkStreamThroughSlowLoops` sends frames of 200 KiB between two loops whose batches take 4 ms, over loopback on two busy cores. It carried 20 MB/s in three runs with the old limits, and 190, 80 and 190 MB/s with the new ones.
Packing once was not timed.

With 12,100 brokers on slower machines, the store then made 150,000 to 158,000 commits/s, where the earlier code made 100,000 (one run each).

## What the limit had hidden

In that run the followers were short of CPU, and their apply lagged by 350 to 570 ms. Token reads waited for it, and 9.1M calls failed, against 1.2M before.
Only the limit on replication had kept commits from outrunning the followers, which acknowledged up to 112 MiB beyond their apply.

That backlog is now 8 MiB, or about 0.1 s of small commits. A limit in time was rejected: the appends that may be taken are counted in bytes, and a measured rate would be low at the start of every burst.
The leader needs no new rule, and waits only for a majority. A slower minority still lags, and its relays move. Three things had to change with the limit:

- Deferred appends resume a few MiB at a time. Taking all at once would add the leader's window of 16 MiB to the backlog.
- A resumed append gets the newest commit index of its term. Its own is old, so the follower would wait for a heartbeat.
- A follower that defers appends does not compare leaders. Its acknowledgments release the log in bursts, behind which the leader's echo replies wait.
  The simulation showed a handover to an overloaded follower after 5 s. The real run had one too, after 16 s, probably when its backlog reached the old limit.

`TestCommitsDoNotOutrunTheApplyOfAMajority` offers 6,000 commits/s, most of 8 KiB, to simulated followers that apply 4,000:

| | A majority's greatest lag | Commits/s that it applies | Elections |
|---|---|---|---|
| 112 MiB, seed 1 | 3.0 s after 6 s | 3,978 | 0 |
| 8 MiB, seed 1 | 0.37 s | 4,045 | 1 |
| **And no comparison meanwhile,** seeds 1 to 3 | 0.37, 0.41, 0.40 s | 4,138, 4,150, 4,190 | 0 |

Such followers apply only 22 MB/s, so the same backlog lasts longer. The change has not run on many machines.

Its cost beside the largest commits is within the noise of a busy machine. In `noisy` at `small`, other jobs' handoff p50 in `batches` was 35, 30, 25, 42, 25 and 91 ms with it,
and 25, 25, 29, 34, 41, 113 and 52 ms without. A bulk load of 3M keys took 3.4 and 3.5 s, against 4.7, 3.0 and 3.3.

## Not built

A restart loads the checkpoint, and then replays the log. Overlapping them gains only until the first commit that reads the tree, such as one with a condition, and the load already uses every core.
The replay is bound by the serial executor, at about 2.6 µs a commit.
