# Several connections to each follower

## Problem

At full size, each connection from the leader to a follower carried 45 to 80 MB/s, with a round trip of 15 to 75 ms and megabytes of unsent output. The target load needs 67 MB/s.
So the store made about 110,000 of 160,000 commits/s while the leader was a third idle, and a follower that had fallen behind could not catch up.

Between such machines, plain TCP carried 101 MB/s to each of four peers with one stream each, and 135 with two.

## Options

| Option | Result |
|---|---|
| Fewer bytes | Not built. A packed commit of `jobs` has 416 B, of which 350 are incompressible values and 16 a client's random ID. No encoding saves a tenth |
| TCP segments of 60 KB in place of 16 KiB | 98,000 commits/s against 106,000 |
| Followers forward entries to each other | Not built. It alone would lower the leader's total. But a slow follower then delays another, and the [earlier copies](replication-bytes.md) lost through that |
| **Three more connections to a follower whose link has a backlog** | 127,000 against 106,000 |

## Design

Raft refuses an append that overtakes another, and the pacer of large commits needs each ping to follow the earlier frames. So the bulk link keeps the order: it carries a marker of two bytes in the place of each
append that took a stripe. The follower copies only the frames that arrive early. Sequence numbers were dropped on paper, because the dialer closes all four connections together, and uses none before its first pong.

- A stripe is an ordinary link, with its own pings and timeout. Once it is in use, its failure is one of the bulk link. A stripe that cannot connect does no harm.
- A stripe whose ping has waited for 1.7 s has failed too, if another answers within 0.4 s. It would otherwise delay the whole link for as long as any bytes arrive.
- The stripes open when a tick finds unwritten appends, which means that the socket is full. They stay open until the bulk link closes.
- They are used only after a tick in which the links wrote 512 KiB, which is 10 MB/s. [Below](#slow-links) is why.
- Only packed appends of at least 16 KiB take them, so the fragments of large commits and the rules for slow links keep their one connection.

## Results

`jobs` at the target for 17 s, with five members of 8 vCPUs and 160 relays. One run each, on one cluster.

| | Commits/s | Failed calls |
|---|---|---|
| One connection | 106,000 | 637,000 |
| The same with large segments | 98,000 | 790,000 |
| **Stripes** | 127,000 | 384,000 |
| Stripes, with large segments and other changes | 127,000 | 419,000 |
| Stripes, with later changes and 8 to 22% of steal time on the members | 122,000 | 552,000 |

Both runs without stripes had a handover, which confounds the gain. Before it, the first of them made 105,000 to 134,000 versions a second. The fence of 1M ranks showed no gain: 5.7 and 7.8 s, against 5.2 and 6.8.

On one machine, a temporary patch limited each connection between three members to 25 MiB/s with `SO_MAX_PACING_RATE`. `jobs` at `dense` offered 100,000 commits/s:

| One run each | Commits/s | Failed calls | Handoff p50 / p99, ms |
|---|---|---|---|
| One connection | 62,000 | 265,000 | 541 / failed |
| Stripes | 101,000 | 0 | 24 / 105 |
| No limit | 100,000 | 0 | 19 / 48 |

## Slow links

The runs above had no least rate. *Wrong guess:* that more connections are harmless where the machine's link is the limit. Each adds its window to that link's queue, behind which heartbeats and replies wait.
In `TestOverloadedStoreCommitsAtItsCapacity`, whose links have 2 MB/s, the worst interval of seeds 1 to 5 made 529, 537, 861, 599 and 640 commits/s, against 829, 859, 891, 884 and 876 without stripes.
With the least rate, which those links never reach, it passes again.

With that rule, the run with 25 MiB/s a connection held its rate, at 39 / 152 ms. It had 8,291 failed calls, all in the first second of its warm-up, with a timeout of 3 s and 5% of steal time. Their cause was not traced.
`failover` at 80,000 commits/s, which one such connection cannot carry, had no failed call and no wrong answer. The rule has not run on many machines, whose connections carried over four times its least rate.

## What stands in the way

On that cluster the leader's total output then stopped at 220 to 230 MB/s, where its tunnel used about two cores. Four copies of the target load need 285 MB/s. That takes a faster link, three members, or forwarding between followers.

All those runs overstate the shortage, because `hops` took 0.6 cores of each member. On a later cluster with 110 relays and a fifth of its rate, the leader sent 283 to 328 MB/s with stripes, and drained a backlog at 190,000 commits/s.
Release 0.9.0 also held 163,000 there, on one connection. So the stripes gain only where the members are short of bandwidth.
