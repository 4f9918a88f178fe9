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

## Not built

A restart loads the checkpoint, and then replays the log. Overlapping them gains only until the first commit that reads the tree, such as one with a condition, and the load already uses every core.
The replay is bound by the serial executor, at about 2.6 µs a commit.
