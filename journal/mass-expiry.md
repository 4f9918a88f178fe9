# A million leases that expire together

## Problem

When 1M leases with a key each expired together, other commits' p50 went from 3 to 50 ms for 16 s. Every entry first ended 2,048
leases, and the leader kept one entry unapplied ([slow-corners.md](slow-corners.md)), so each commit waited for about two such steps.

## Roofline

`BenchmarkMassExpiry`, single runs on two busy cores:

| Leases in a step | Execution | Build of the tree | 1M leases |
|---|---|---|---|
| 2,048 | 6.6 µs a lease | 5.4 µs | 12 s |
| 64 | 8.4 µs | 9.9 µs | 18 s |

The execution is mostly cache misses in the treap of attachments, and the build is a million scattered deletions. Halving
either would still leave seconds of serial work. So the question is who waits for it.

## Options

| Option | Verdict |
|---|---|
| Smaller steps in every entry | Not built. Every commit still waits for one, and at 1,000 entries a second, 64 leases each fill the executor |
| A budget for each millisecond of log time | Not built. Any fixed rate is wrong on some machine |
| Entries with commands skip a backlog, and the leader paces entries without commands | Chosen. It needs no new command |

A step is 256 leases. The leader keeps one unapplied, and while other entries arrive it pauses for as long as the step took.
Without a backlog every entry takes a step, so an ordinary expiry is as prompt as before.

Paced steps alone would lose against 160,000 puts with a TTL a second. So an entry also ends as many due keys as its commands add.

## Wrong guesses

- That credit was first one unit for each key. A key with a TTL takes two units of a step, so the backlog grew. A test found it.
- The tick still proposed its empty entry for an overdue deadline. Those were further steps without a pause, and the pacer took them for commits.

## Renewals

The first run lost 11,907 of 938,000 leases before any expiry. The Go client sent a request for each lease, 300,000 a second, and
four leaves ran out of memory for requests. It now renews the leases that are due within 10 ms in one request, and retries each alone if that fails.
The same run then lost none.

## Results

Three members and four leaves on eight cores, 1M leases with a TTL of 10 s, and 500 other commits a second. The holder is killed, and
the figures are of intervals of 3 s. The generator polls about once a millisecond, so its p50 is near 1.2 or 2.3 ms.

| Run | p50 afterwards | p50 during the expiry | p99 during it | From the kill to the last key |
|---|---|---|---|---|
| Before shared renewals | 1.2 ms | 1.1 to 3.3 ms | 6 to 19 ms | 45 s |
| With them | 1.2 ms | 1.2 to 2.3 ms | 8 to 46 ms | 63 s |

The earlier design was not run again here. The cost is the duration: about 50 s in place of 16, and a lease that ends meanwhile waits behind the backlog.

## Back to 16 s

A step of 256 leases for each round trip, a poll of 1 ms and a pause were the 50 s. Two more causes appeared:

- An entry of 20 bytes counts as small, so every member executed and built a step on the thread of its Raft loop. With a backlog, nothing runs there now.
- A commit's result waited for a step that was executed in the same job.

The leader now proposes a command with a count, and the next one once that is executed, so a step's build overlaps the next step. `test/scale/expiry` with three members and two brokers:

| Design | Machine | Duration, s | Others' commit p50 before, during, ms |
|---|---|---|---|
| Release 0.8.0 | Loaded, 8 cores | 16.8 | 0.9, 40 |
| The next step follows the build, and takes 4 round trips | Loaded, 8 | 27.4 | 0.8, 6.4 |
| The same, off the Raft loop | Loaded, 8 | 22.0 | 0.9, 2.9 |
| It follows the execution, which takes 1; 2; 3 of its own round trips | Idle, 16 | 25.6; 15.5; 11.7 | 1.1, 1.6; 1.2, 2.4; 1.1, 4.0 |
| 2 of them, on a loaded host: the round trip grew with the step, which grew to 880 leases | Loaded, 8 | 11.7 | 0.7, 8.7 |
| 3 of the least recent round trip | Idle, 16 | 12.8, 15.3, 14.0 | 1.2, 4.0; 1.4, 4.1; 1.2, 4.0 |
| 2 of it, and the treap's removals beside the keys' deletion | Loaded, 16 | 19.6, 19.7 | 1.0, 1.8; 0.8, 2.2 |
| One step is replicated while the one before is executed, which takes longer one time in three | Loaded, 16 | 17.5, 17.7 | 0.9, 1.2; 0.8, 1.2 |
| **The same, two times in three** | Loaded, 16 | 14.0, 16.0, 11.5 | 0.8, 1.1; 1.9, 3.8; 0.6, 0.9 |

The last design reads no clock. Its other commits have a p99 of 10 to 26 ms, and handoffs, which wait for a build too, 2.4 to 2.7 times their p50.
The design before it is "raftnode: size the steps of a mass expiry by the log's round trip".

Loading 32 paths of the treap at once took its share of a profile from 5.2 to 4.2 µs a lease. The rest of that is the copy of each path.
