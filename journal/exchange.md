# The address exchange of one very large job

## Problem

At 0.2.0, `exchange` at `full` took 5.5 s grouped and 9.7 s spread, against a goal of 3 s. Reads took 3.0 and 6.3 s of that, but 0.7 s with 8 brokers under each relay.
Other jobs' handoff p99 was 545 and 664 ms, against 100 ms.

## Roofline

For 200,000 ranks, 64 relays and 4 followers, at 200 MB/s a machine.

| Step | Work | Least time |
|---|---|---|
| Publish | 66 MB of commits. If the leader sends all four copies, 264 MB beside 76 MB/s of other jobs | 2.1 s, as measured at 0.2.0 |
| Barrier | A confirmation and an arrival, each merged at every hop | Under 0.1 s |
| Fetch | Each relay needs 44,000 distinct peers and 4,000 keys of the wide read: 12.8 MB, and 820 MB for all | 1.0 s |
| A relay's output | 13 MB to narrow reads, and 66 MB to 62 wide reads | 0.4 s, spread only |
| A relay's loop | About 0.3 s of CPU time, beside 0.4 cores for other jobs | 0.5 s |

The last three can overlap. So reads need about 1 s, and the goal also needs [fewer copies out of the leader](batch-copies.md).

## Test beds

- **Model.** The simulated loop of `internal/broker`'s tests, with one relay, 62 leaves and their share of the reads. The follower's link has 13 MB/s and 6 ms. When spread, the relay's
  has 200 MB/s and 4 ms. Other jobs add 2,000 misses, 500 token reads and 150 deleted directories a second. It has no CPU time and no noise.
- **Loopback.** The same as real processes, behind a proxy that limits the rate, on a busy machine.
- **One follower's share.** 3 members and 16 machines of 8 vCPUs, with 1,000 brokers under 16 relays that all read from one follower, and 40,000 commits/s.

The last two used a modified generator, which writes the absent ranks' keys beforehand, so that each relay reads what it would at `full`. None of the three is in the repository.

## Wide reads fetched too much, and too late

A read of 4,000 keys needs them all in the cache at once. If one was lost during its first fetch, it fetched all of them again, and shared that fetch with nobody.

The model, spread, over four seeds. Each row adds to the previous one. p99 is that of other jobs' token reads.

| Change | Read, s | From the follower, MB | From the relay, MB | p99, ms | With a full cache: read, s | MB | p99, ms |
|---|---|---|---|---|---|---|---|
| 0.2.0 | 1.3 to 1.7 | 13 to 22 | 87 to 99 | 320 to 730 | 1.5 to 2.0 | 15 to 26 | 390 to 730 |
| A deletion compares directories' fingerprints (`8e35459`) | 1.1 to 1.3 | 13 | 84 to 120 | 140 to 400 | 1.5 to 2.1 | 15 to 27 | 370 to 750 |
| Up to three partial fetches (`0a69c01`) | 1.1 to 1.3 | 13 | 79 | 140 to 400 | 1.5 to 2.7 | 15 to 35 | 310 to 730 |
| Segments (`9b09fee`) | 1.0 | 13 | 79 | 84 to 113 | 1.7 to 2.5 | 21 to 32 | 290 to 740 |
| Wide reads bypass probation (`b2043da`) | 1.0 | 13 | 79 | 70 to 115 | 1.1 | 14 | 89 to 159 |

- **Deleted directories** shared slots by their low bits, and each rank has a directory. So a relay lost one of the 4,000 entries about five times a second, by calculation.
- **Partial fetches** end the refetches of leaves, whose own narrow reads had some of the keys in flight. A relay answers out of order, so those came back after the wide fetch.
- **Segments** of 256 keys replace a reply of 1 MB, which held a relay's share of its follower for 80 ms. Two of them may pass the window's queue. The wide reads then end during the burst, each
  soon after its rank's first read, and not all together after it.
- **The probation ring** of a full cache holds 0.4 s of the burst. It evicted the wide read's keys one after another, so that every fetch left some missing.

A first version put the segments in the root directory of the window's fair queue. It did as well in the model, but there a segment takes as many turns as all other jobs together.

## The relay's loop starved its parent's link

With one follower's share, the changes above cut the reads of two exchanges from 3.4 and 2.0 s to 2.1 and 1.7 s grouped, and from 5.0 and 8.1 s to 2.6 and 2.2 s spread.
The follower still started at 300 to 400 MB/s, and then fell to a quarter of that for a second or more. A window of 4,096 keys did not help.
In that run `ss` showed 1 MB unread in a relay's socket for 0.7 s.
Every connection had one turn of 64 KiB in a batch, the parent's too, and a batch could build 62 wide replies and write 16 MB.

Loopback with 60 MB/s from the follower, so that the relay's CPU is the limit. One run of three exchanges each.

| Change | Read, s | Other jobs' handoff p99, ms |
|---|---|---|
| 0.2.0 | 0.59 to 0.85 | 277 |
| The changes above | 0.43 to 0.52 | 140 |
| And one large reply in each batch | 0.44 to 0.56 | 78 |
| Or 16 turns for a dialed connection | 0.40 to 0.62 | 272, with a late generator |
| Both | 0.44 to 0.56 | 96 |

This shows no gain from the turns by themselves. They stay because of the unread megabyte, which loopback did not reproduce.

The largest cost of the loop after system calls was [filtering announcements](fingerprint-filter.md#one-word-for-all-children).

## Result

5 members and 32 machines of 8 vCPUs, so each has two relays' share of the 4,000 brokers and 200,000 ranks. 2M keys, 40,000 commits/s, and 0.5M reads/s in place of 2M. The brokers were restarted before
each run. The rows are in the order of the runs, and give every exchange. The newer build is `e54f67e`, which includes the followers' copies. No run had a failure or a violation.

| Build | Topology | Published, s | Read, s | Other jobs' handoff p50, ms | p99, ms | Generator lateness p99, ms |
|---|---|---|---|---|---|---|
| Newer, first on these machines | Grouped | 1.7, 1.1, 2.5 | 6.9, 4.0, 6.6 | 40 | 2,007 | 803 |
| Newer, with `551c1ca` | Grouped | 1.5, 1.4, 1.2 | 4.2, 4.0, 3.5 | 82 | 1,196 | 422 |
| Newer | Spread | 1.8, 2.0, 1.8 | 6.0, 5.4, 5.0 | 164 | 1,573 | 459 |
| Newer, a twentieth of the other jobs' load | Grouped | 1.1, 0.9, 0.8 | 2.7, 3.2, 2.4 | 64 | 942 | 283 |
| Newer | Grouped | 1.4, 1.6, 1.4 | 4.1, 3.9, 3.8 | 67 | 942 | 270 |
| 0.2.0 | Grouped | 1.8, 2.0, 2.4 | 5.5, 6.3, 6.0 | 82 | 1,368 | 295 |
| 0.2.0 | Spread | 2.6, 2.2 | 7.1, 9.2 | 113 | 1,622 | 180 |

**Both goals are still missed here, and the other jobs' p99 shows no clear gain.** When grouped, a follower now sends nearly all of its share within a second. The brokers' machines are then out of CPU time, and so the generators are late.
[scale-0.3.0.md](scale-0.3.0.md) has the runs on 64 machines.

In one `perf` sample, which also covered the end of the run, page faults were a third of a machine's busy time. During the reads the leaves' system time was up to three times their user time. Each leaf touches about 4 MB of new memory for its wide read: the cache, the input frame, the reply and its
output chunks. A first touch seems to be slow in these virtual machines, which would also explain the first row. One broker on each machine would pay this once, not 125 times.

## Failures and wrong guesses

- **Refetches from the followers would explain the whole gap.** The model reached only 2 s. It has no CPU time, and so could not show the relay's loop or the page faults.
- **Segments were landed after tests with an empty cache.** With a full one they were worse than 0.2.0 until the next row of that table. The real machines' relays were never tested with full caches.
- **Fewer turns for a directory with most of the queue** (`551c1ca`, reverted) cut the other jobs' commit p99 from 143 to 133 ms in a model of the commit window, and did nothing on real machines.
- **The first runs with one follower's share had a fanout of 16,** and so a third level of brokers. They were discarded.

## The generator

The workload and its timing are unchanged. `rootcast-bench merge` searched a key's spans from the newest for each span, which is quadratic for the hot keys of `zipf`. It now continues from the previous span.
3.2M synthetic spans of 64 generators take 0.7 s in place of 12.3 s.

## The reads, for 0.4.0

At `full`, spread, 0.3.0 took 2.9 s from the release to the last read. Nothing in this section was measured on many machines.

| Resource | Work | Least time |
|---|---|---|
| Four followers' links | 794 MB, at 200 MB/s each less 30 MB/s for other jobs | **1.2 s** |
| A broker machine's link | 82 MB from its relay, and 13 MB from its leaves | 0.5 s |
| A relay's loop | 0.5 s of CPU time, beside 0.3 cores for other jobs | 0.7 s |
| A machine's 8 cores | 0.5 s in the relay, 1.5 s in the leaves and 1.7 s in the generator, with publishing and the barrier | 0.5 s |

With a release at 2.1 s, even this roofline misses the goal of 3 s. Two learners would lower the first row to 0.8 s, by calculation.

There were two test beds:

- **Simulation:** `go test ./internal/harness/loadsim -run '^$' -bench Exchange -benchtime 1x`. The scale `leaves` has 4 relays of 62 leaves, and followers with those relays' share of the bandwidth.
  `relays` has 64 relays of 4 leaves. Other jobs add only 1,000 commits/s, so its roofline is 1.0 s. Each figure is of seed 1.
- **Loopback:** one relay, 62 leaves and the modified generator, on a busy machine. It gave the CPU times above, and is not in the repository.

### Hedges added a fifth to the followers' bytes

Leaves now hedge too. In the burst every fetch is late, so each leaf spent its whole budget, and each hedge made a second relay fetch the same keys.

| Scale `leaves` | Read, s | From the followers, MB | Other jobs' handoff p99, ms |
|---|---|---|---|
| Before | 1.29 | 61.7 | 176 |
| Leaves never hedge | 1.11 | 53.3 | 139 |
| Nobody hedges | 1.06 | 50.9 | 126 |
| **Chosen:** no hedged fetches while a broker fetches over three times its usual keys | 1.10 | 51.9 | 128 |

At the scale `relays` it gave 1.07 s in place of 1.09 s. Commits, and reads that pull a newer version, are still hedged in a burst.
A full send window cannot be the signal, because a slow parent fills it too.

### A move failed every queued read

A relay closed the old link before it adopted the new one. Its fetches failed, which opened the send window, and then the whole queue failed for lack of a parent.
Open fetches now continue on the new link. At the scale `relays`, with one follower at half of its bandwidth, 33 or 34 relays moved. The leaves' fetches fell from 4.83M keys to the necessary 4.22M.
The reads took 1.34 s in place of 1.35 s, since retries cost the simulation almost no CPU time.

Moves stay enabled in a burst: without them that follower would need 2.1 s, by calculation. With equal followers, none of the 64 relays moved.
With only 8 relays on 4 followers, 10 to 13 moves unbalanced them, and the reads took 1.9 to 2.0 s before both changes. That scale was not repeated.

### One buffer for equal replies

A large reply is encoded into one buffer, which connections write without a copy. The next reply shares it if its items are equal, and otherwise reuses it once it is written.
The keys are still looked up for each reply, so nothing needs invalidation. Loopback, three alternating runs of three exchanges:

| | Relay's page faults, MiB: first exchange | Later | All leaves', first exchange | Relay's CPU, ms | Leaves' CPU in later exchanges, ms |
|---|---|---|---|---|---|
| Before | 33 to 40 | 15 to 38 | 1,324 to 1,334 | 438 to 665 | 1,210 to 1,828 |
| After | 22 | 14 | 1,274 to 1,281 | 408 to 649 | 1,123 to 1,701 |

The gain in CPU time is within the noise. Loopback writes each reply at once. On a slow link a relay would have queued up to 64 MiB of copies.

### What gained too little

- **Pacing a relay's wide replies** to 1 MiB of unwritten output changed nothing at 200 MB/s. At 100 MB/s it gave 1.14 s in place of 1.20 s. It was not kept.
- **Barrier holds** take 40 ms to apply for 200,000 ranks, in 40 entries. Arrivals are spread over the publishing, so only the last entries, of 1 ms each, should delay the release. They are unchanged.
- **A leaf's garbage** was a wrong guess. After its first exchange a leaf touches 2 to 5 MiB in each. In one profile the cache had 77% of that, and the input frame 19%.
  Not caching wide reads would save most of it, but jobs in which several ranks of a node read all addresses would fetch them repeatedly.

## Open

1. Neither test bed reproduces 2.9 s. Both lack the tunnels' CPU time and steal time, and have little of the other jobs' load.
   A new leaf has 20 MiB of page faults in its first exchange. The likely cause is the cache's index of 8 MiB, whose pages are first read and then written.
2. During the burst of commits, other jobs wait at the leader for the windows' sum: 64 least windows are 55 ms at 150,000 commits/s. A p99 of 100 ms leaves little room beside that.
