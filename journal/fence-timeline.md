# The timeline of a fence, and its key order behind relays

## Problem

On 12,100 brokers, 1M ranks were released after 4.8 s, where their upload needs 1.0 s. Merged commits waited 0.8 s in the relays' windows, and no thread of the leader was saturated.
On one machine the writes of 200,000 ranks took about 1 s, and other jobs' handoff p99 was 65 to 70 ms against a goal of 50.

## Method

- A temporary patch logged every proposal, sync, execution, build and admission. Its generator skipped the ranks' reads, and changed the nodes' constants between the exchanges of one run, so that variants alternate on the same processes.
  *32 cores* is an otherwise idle EPYC machine with `exchange` at `dense` and 2M keys. *18 cores* is a part of a busy one, with a third to a half of those rates. Times are until the first release.
- *Simulated* is `BenchmarkFence` of `loadsim` with `-leaves 40 -link-rate 550e6`: 370,000 ranks behind 110 relays, one seed. A patch charged time for each part and for the replaced nodes, and counted those.
  *Replaced* is the bytes of tree nodes that builds replace for each key. A build's time and the history's growth follow it.

## The timeline on 32 cores

| From, ms | Ranks that reach a broker | Ranks whose merged commit is answered | Limit, MB | Admission to build, ms | The leader executes; builds, % of the time |
|---|---|---|---|---|---|
| 0 | 113,000 | 19,000 | 1.0 | 14 | 40; 46 |
| 100 | 73,000 | 19,000 | 1.3 | 20 | 54; 62 |
| 200 | 14,000 | 33,000 | 1.9 | 17 | 50; 42 |
| 300 to 700, for each 100 | 0 | 25,000 to 35,000 | 2.0 to 2.4 | 20 to 29 | 52 to 71; 44 to 57 |

The last reply came at 740 ms, and the brokers released their ranks from 762 to 773 ms. Members used 11.0 cores, brokers 7.9, the generator 4.3 and the ranks 1.4, and about 7 were idle.

**The admitted commits move as one batch.** On 18 cores, 2.2 MB took 5 ms to propose, 8 to replicate, 6 to execute and 6 to build, and all were then answered at once. No two stages overlapped.

## Overlapping the stages gains nothing

The guess was that this explains both the idle cores and the full size. Three remedies were tried on 32 cores, in six runs with three exchanges each. The cores waited for their host for 1.3 to 2.2 s in each second.

| | Writes, s: median (range) | Ranks a second, thousands | Other jobs' p50, ms | Their p99 in each run, ms |
|---|---|---|---|---|
| A queue time of 10 ms, as before | 0.82 (0.71 to 1.10) | 352 | 25.5 | 295, 62, 49, 44, 76, 65 |
| Entries and execution jobs of 256 KiB, not 1 MiB and unbounded | 0.83 (0.72 to 1.07) | 345 | 25.1 | 85, 56, 47, 59, 55, 80 |
| Admissions paced at 1.5 times the best rate | 0.83 (0.63 to 1.11) | 350 | 24.1 | 358, 54, 76, 49, 87, 70 |
| **A queue time of 5 ms** | 0.94 (0.80 to 1.21) | 322 | 19.4 | 73, 93, 47, 42, 50, 46 |
| That, with 256 KiB | 0.88 (0.77 to 1.04) | 332 | 21.2 | 95, 61, 49, 44, 47, 45 |
| That, paced | 0.92 (0.79 to 1.34) | 325 | 20.2 | 182, 41, 49, 52, 55, 48 |

Smaller batches overlap, but a build of 2,000 keys costs 1.6 to 1.8 µs for each, and one of 2,700 costs 1.4 to 1.5. The brokers' commits interleave, so a smaller batch has fewer adjacent keys.
The pacing is that of "flow: try pacing the leader's admissions", which had failed on a starved machine. The 256 KiB are one bound in `flushProposals` and one in `executeEntries`, and were not committed.

Where the link is the limit, the batch dissolves by itself. With an emulated link of 100 MB/s to each follower, the unchanged nodes made 336,000 ranks a second of the link's 345,000.
With builds slowed to about the link's rate, entries of 256 KiB gained 5% there and 3% in the simulation. On real links they showed no gain: 5.9 and 5.9 s, against 5.7 and 7.8 with a handover.

**The queue time is now 5 ms at first,** because other jobs' latency comes before a start's duration. A lasting burst still reaches 25 ms, or 40 under jitter, a second or so later.
Simulated with `-leaves 20 -ranks 168` and without the patch:

| | 10 ms: fence, s; p50, p99, ms | 5 ms |
|---|---|---|
| 550 MB/s | 0.91; 38, 48 | 0.92; 29, 39 |
| That, with steal time | 0.98; 45, 72 | 1.02; 37, 72 |
| 1,250 MB/s | 0.55; 26, 40 | 0.58; 23, 36 |

An earlier series on 32 cores, before the brokers' copies were removed, was less clear. In its three quiet runs the p99 of the writes fell from 82, 105 and 96 ms to 70, 55 and 66, but that of whole exchanges rose from 60, 65 and 65 to 78, 71 and 104.
Its variants ran in a fixed order, so each may have paid for the one before. With 2 ms the writes took 0.74 to 1.08 s, and the p99 was no lower.

## The key order hardly worked behind relays

[The leader sorts merged commits](fence-admission.md) so that a build writes adjacent keys. It compared their first keys. But a leaf sends its first few ranks at once and the others after that reply,
so the first key of the large commit depends on how many the small one took. If a node's ranks start in random order, it is random. The highest key depends on neither.

| Simulated | Replaced, B: a node's ranks start in order | In random order |
|---|---|---|
| By the first key | 1,529 | 1,828 |
| By the highest key | 1,040 | 1,145 |
| And lower keys may pass for 24 MiB, not 6 | 870 | 1,017, beside a second job; 1,176 with 6 MiB |
| 64 MiB, and windows grow up to a wait of 8 MiB, not 3 | 851 | |
| 24 MiB, and a window may quadruple in a round trip | 808 | |

The last two were not kept: they gain little, and park more at the leader. With the first key, neither a larger bound nor faster windows got below 1,190.
The highest key shortened the simulated fence from 0.94 to 0.87 s, and from 1.05 to 0.90, where its link needs 0.80. On 18 cores and 16 brokers, the 24 MiB took the replaced bytes from 726 to 510, and changed no time beyond the noise.
**On real links no gain of time was visible,** because they were the limit. Ranks that are placed in blocks had the order already.

A commit that the leader holds also holds its broker's window, which all large jobs shared. A barrier's hash now selects one of eight. A second job of 35,000 ranks that starts 0.2 s after the first
took 0.77 s before, which is until the first ended, and 0.48 s now, or 0.45 with the 24 MiB. One pair of jobs in eight still shares a window.

## Smaller changes

| Change | Its own effect |
|---|---|
| A group's remaining parts leave at any reply, and not only at the last. The arrivals that end a burst skip their call interval | From the last reply to the release: 30 to 39 ms before on 18 cores, and 17 and 22 now on 32. The whole fence's time is too noisy to show it |
| A part goes from the read buffer to a reused one, and only a queue copies a merged commit | The brokers' CPU time for receiving 200,000 fences: 350 and 357 ms before, 271 and 251 now. `BenchmarkRank` allocates 770 B for a rank, not 1,440 |
| A round's tree holds pointers to its arrival sets, and an unchanged renewal is not merged | `BenchmarkRenewedBarrier`: 380, 339, 376 ms before, and 208, 260, 292. Arrivals were 0.86 of the real leader's 2.26 s of execution |
| Brokers sort the callers | Not timed. The sort was 0.08 s of that leader's execution |

## Result

Three alternating runs on 32 cores, with the commands of docs/performance.md and one generator. Each run has two exchanges. "Before" is "scenarios: run slurm-cancel-at-start-leaks-grant only by name".
"After" is "flow: let a burst of merged commits queue 5 ms at first", so it **also has that day's changes of the tree, the commit path and the reads,** to which any gain of `Put` belongs.
The cores waited for their host for 55, 41 and 25 s in the runs before, and for 32, 26 and 16 s after, which may favour the latter. No call failed, and no answer was wrong.

| 200,000 ranks | Before | After | Goal |
|---|---|---|---|
| `Fence`: first release, s | 1.26, 1.01; 0.93, 0.97; 0.91, 1.01 | 0.83, 0.94; 0.84, 0.90; 0.77, 0.83 | |
| Read, the slower of two, s | 3.13, 2.50, 2.46 | 2.34, 2.34, 2.21 | 1.1 |
| Other jobs' p50; p99, ms | 30, 26, 19; 96, 73, 55 | 20, 19, 17; 57, 52, 50 | p99 50 |
| `Put`: first release, s | 1.70, 2.11; 1.75, 1.80; 1.54, 1.61 | 1.21, 1.77; 1.41, 1.30; 1.26, 1.54 | |
| Read, the slower of two, s | 3.86, 3.46, 3.12 | 3.34, 2.67, 2.89 | 2.2 |
| Other jobs' p50; p99, ms | 25, 25, 22; 84, 76, 64 | 22, 20, 21; 57, 57, 55 | p99 50 |

**The goals are missed,** the p99 narrowly. The reads after a fence take 1.3 to 1.5 s, which alone exceeds its goal.

## Wrong guesses

- **That the relays' windows or the admission limit bound the full size.** The wait in a window is only the backlog. One TCP connection between those machines carried 75 to 100 MB/s, and a follower needs 280 MB.
- **That other jobs' commits make the execution wait for a build.** They did for under 1% of the time.
- **That the brokers' long batches in the first 200 ms are collections.** Their background collection takes under 30 ms of CPU in all. Batches of 20 to 50 ms remained after their allocations were halved, and were not explained.

## What stands in the way

- **At full size, the members' links.** Plain TCP needs 2.25 s for the leader's four copies, and the fence took 4.2 to 5.0 s with several connections to each follower.
  Three members took 3.7 and 4.1 s, so **a fixed route, which would leave the leader two copies, gains about 12%.** It was not built. No encoding gains over 8%, since 256 of a rank's 279 bytes are its value.
  Why three members reach only 300,000 ranks a second, at 183 MB/s and with 35% of the leader idle, is not known.
- **On one machine, no single term.** A rank costs each member about 0.9 µs to execute, 0.25 for its arrival and 1.4 to build, and its broker and its own process 3 to 5 µs each.
  The writes alone take three quarters of the goal of 1.1 s, and the ranks need 0.25 to 0.4 s to start.
- **With `Put`, the ordinary path.** On 18 cores with little other traffic, the writes took 0.85 to 0.92 s and about 13 core-seconds, where fences took 0.5 s and about 7. No queue sorts them, so 1,700 B are replaced for each key.
  A window that allows 15 or 40 ms of delay, not 5, gave 0.73 to 1.00 s, and a p99 of 75 and 86 ms in place of 51.
