# Thinning the history: built and reverted

"history: keep one old tree a second under load" and "history: replay a thinned run in large builds, and test thinning" have the code. "history: keep every tree of the window again" reverted it.

## Problem

In `saturate`, a member with 200,000 keys had 3.9 GiB, against 0.9 with 0.8.0. The window kept every published tree for up to a sixteenth of the memory limit.
The data was 45 MB, so the window held the same nodes' successors hundreds of times.

## Options

| Option | Result |
|---|---|
| A shorter window | Not tried: it is the retention that 0.9.0 promised |
| Undo records | Rejected before ([history-budget.md](history-budget.md)): a cost for each write, and a second representation of the tree |
| Trees at distances that grow with their age | On paper as few trees, but a replay of up to 3 s of commits |
| Count what thinned trees really retain, and lengthen the window | It needs the births of the replaced nodes, and pins inside the window would need a charge of their own. Not built |
| **One tree a second, with the limits still counting all trees** | Built. Expiry, pacing and the pins' estimates stay as they were |

The members could already compute a version that they had not published, from the commits that the window keeps. A thinned version is just such a version.
The newest 256 MiB of replaced nodes keep all their trees, which is the whole window of 0.8.0. So below about 8,000 writes a second nothing changes.
`TestThinningChangesNoResult` compares roots and errors with a history that never thins.

## Results

`saturate --scale local --keys 200000`, its first phase for 10 s, on 32 cores. The host stole 2 to 5 cores, so the rates rank nothing.

| | Largest member, MiB | Commits/s, thousands |
|---|---|---|
| Before | 3,730, 3,876 | 151, 197 |
| Thinned, with the larger lookahead of [cold-memory.md](cold-memory.md) | 1,786, 1,876 | 171, 196 |
| On another machine, with the later changes of that entry | 1,749 | 232 |

In `jobs` at `dense` with 160,000 commits/s, on used memory, the largest member fell from 5,590 to 4,027 MiB. Its writes are spread over more keys.

## Why it lost

A test on real processes read many old versions at once, beside 20,000 commits of three puts and 1,300 with moves and prefix deletions a second. No answer was wrong.

| | Thinned | Every tree |
|---|---|---|
| 200 calls of `SnapshotAt`, for versions up to 5 s old | 4 to 5 s | All of 917 under 1 s |
| With 64 callers, those that expired while they waited for a replay | 2 of 102 | 0 of 355 |
| Beside single puts, the median `SnapshotAt` and `WatchAfter` | 0.8 and 1.4 s | 0.1 and 0.14 s |

Wrong guess: that the cost of one replay was the cost. Readers that cover the window make one worker repeat all of it, and suspending the thinning helps only later versions.
Parallel replays of the runs, and keeping a version while its replay waits, would remove the failures but leave about half a second. Neither was built.

**So `saturate` still needs about four times the memory of 0.8.0.** That is the price of 3 to 4 s of snapshots that are read without a replay, in place of 0.4 s.

## Costs that were known

- **The first read of a thinned version replays up to a second of commits.** For 160,000 uniform writes over 1M keys that took 0.39 s on one core (`BenchmarkReplayOfRun`). Other replays wait for it.
- Pins are reported to peers every half second, and watchers can be later still. So a read beyond the newest 256 MiB suspends thinning for 10 s, and such a load has the memory and the latency of 0.9.0.
- The oldest run keeps its first tree until its last version expires, which the limit does not count. A run is at most a quarter of that limit.
- By calculation, uniform writes over 50M keys save only about 40%, since each second replaces other leaves.

## Where the rest of the memory and the CPU time go

The changes of this section were kept. A thinned member of 1,836 MiB had 1,056 MiB of slabs and 540 MiB of live heap. In the heap, the window's log entries were 290 MiB and its lists of commits 48, and the deduplication table had 111 after 12 s.

- Collections ran every 750 ms, and not every 500: the new nodes were counted from the tick after one. They now count from its own tick. That change was not timed alone.
- **Collections are not what costs CPU time.** Marking was 1.0% of the members' samples, and releasing nodes 0.9%. A broker collected every 6 to 8 s, for 2 ms. So no setting of the collector was changed.
- Checkpoints were 6.4%, and page faults of the heap 2.8%.
- `Allocate` was 3.4%, and `reserveSlots` 9% of the builds of a log's replay. Scattered frees leave a few slots in each slab, and a reservation took one word of one slab's bitmap. It now takes 8 KiB from any number of slabs, and always prefetches the next block.
  On one shared core, `BenchmarkOverwrite/keys=500 -keys 4000000` took 3.1, 4.0 and 4.4 µs a key, against 3.4, 3.9 and 5.1, which is within its noise.
- Wrong guess: that less memory would mean fewer cache misses. A freed node is reused only after a collection, hundreds of MiB later, so it has left the cache either way.
