# Handoff latency on one machine

All runs: `rootcast-bench run --workload jobs`, 5 to 15 s, on an otherwise idle virtual machine with 32 cores. Its host
is shared. The time that its cores waited for the host's ranged from 0.1 s to 200 s a run, and moves p99 more than
most changes do, so counts and CPU time are the better evidence. Unless a range is given, a figure is a single run.

## Problem

With pulls and the entry cache (033188e), `local` had a handoff p50 of 4.5 to 6.4 ms and a p99 of 30 to 101 ms, against
15.7 to 25.9 ms and 52 to 471 ms at the baseline in the same alternating runs. Members used 6.3 to 6.9 cores for only
10,000 commits/s. Read p99 was 5 to 10 ms, so the tail was in commits.

## Fewer wakeups in the member

The leader proposed an entry for every batch of events: 4,400 a second, for 1,300 syncs. Each entry cost appends,
acknowledgments and commit notices, and woke eight shards on each of three members. Two changes, measured together
(e3e2eec against 0340b0e, three alternating runs):

| | Before | After |
|---|---|---|
| Entries in 8 s | 34,900 to 36,600 | 10,100 to 13,100 |
| Member cores | 6.7 to 6.8 | 6.0 to 6.2 |
| Handoff p50 | 4.2 to 4.6 ms | 3.7 to 4.7 ms |

1. The leader holds proposals while its sync is in progress. The count of entries is this change alone.
2. A shard is woken only for an update that it waits for. Its own share of the CPU gain was not measured.

Wrong guess: a third of the entries would save about half of the members' CPU. It saved a tenth. The profile is flat:
a third is system calls, where one `write` that wakes another process costs about 35 µs, and a fifth is the scheduler.

## The tail

Every run had one stall of 70 to 260 ms, at the same point. It stayed with the collector off and with the data on
tmpfs, so it was neither. Wrong guesses before that: a checkpoint, and the generator's burst of 1,000 ranks. Logging
every callback above 14 ms showed one apply job on all members at once, of 80 to 285 ms. It was the deduplication
index, which grew to its final size at the 65,536th record and took a page fault for each record that it moved. It now
grows at the 2,048th. Builds of about the same time also had a stall from `MADV_COLLAPSE` (member-memory.md).

| Members' GOMAXPROCS | Handoff p50 | p99 before the stall | Member cores | Collector's marking |
|---|---|---|---|---|
| 32 | 3.9 ms | 11.5 to 17.9 ms | 6.1 | 27 ms, on every core |
| 8 | 3.5 ms | 6.7 to 9.1 ms | 5.1 | 77 ms |

A development cluster now gives each member a share of the cores. With 2 for each member and for the generator, the load was not sustained.

What remains in the log of slow callbacks: a checkpoint's steps of 14 to 40 ms, during which log syncs on the shared
disk take up to 18 ms. Raft applies only entries that the member itself has synced, so the leader's slow sync delays
replies even when both followers are quick. Not tried: applying committed entries before the local sync.

## The floor

At 200 commits/s the handoff p50 is 2.4 ms and p99 3.7 ms. With the data on tmpfs, p50 at `local` is 2.5 ms instead of
3.9 ms, so syncs are a third of it. The rest is about 17 wakeups of idle cores, at more than 0.1 ms each.

## `dense`

| Generator | Reads/s of 2M | Lateness p50 |
|---|---|---|
| A goroutine for each request in flight | 0.19M to 0.51M | seconds |
| The same, with 12 Ps | 0.15M | 2.3 s |
| At most 1,024 goroutines for a fast pacer, and a queue | 1.44M to 1.67M | 1.2 to 1.3 s |

The closed loop reaches 3.4M reads/s, or 194,000 commits/s, but not both loads at once with the generator on the same
cores. At 1.67M reads/s and 40,000 commits/s, the generator used 9.5 cores, the members 9.7 and the brokers 5.9. The
kernel is slow to spread runnable threads: 32 spinning threads got 18.6 cores in their first 0.46 s, with other load
present. Not tried: several generator processes, and a client call that submits many requests without a goroutine each.
