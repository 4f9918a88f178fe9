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
