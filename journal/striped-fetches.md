# Striping a relay's fetches over the members

## Problem

On 12,100 brokers, two followers sent most of a start's 4.3 GB, and the leader none. At the target load, relays changed parents 505 times in 20 s, and leaves up to 7,000 times in 10 s of a start.
The assignment in the cluster file is even. But a relay took all its load to a new parent, so each move caused the next, and a follower that was left for a moment's lag had no child for 20 to 60 s.

## Method

`loadsim`, with five members and 32 relays whose reads miss. Each follower's link carries 1.5 times its share, and all hosts have steal time. The period is 17 s, from 3 s after the trigger.
Cells are the moves, and then handoff p50 and p99 in ms, for each seed. A dash means unanswered calls.

## A better choice of parents alone fails

| Rule | One follower is slow for 2 s | It stays 50 ms slower |
|---|---|---|
| Release 0.9.0, with its random delay of moves | 12: 26, 87; 25: 29, 204 | 98: 546, -; 92: 1,130, - |
| No moves | 0: 25, 227; 0: 29, 87 | 0: 31, 105; 0: 34, 109 |
| Leave only a follower that half of the followers beat, for the most preferred other; no delay | 81: -, -; 78: 610, - | 61: 1,572, -; 117: 1,868, - |
| And a follower's own children wait 1 s, so that its guests leave first | 93: 740, -; 89: 1,179, - | 100: 1,690, -; 111: 1,723, - |
| **Stripes,** with the delay | 0: 29, 64; 0: 29, 70; 0: 29, 74 | 0: 40, 269; 0: 37, 227; 0: 47, 297 |
| **Stripes, without it** | 0: 30, 71; 0: 29, 66; 1: 29, 71 | 0: 38, 327; 1: 41, 320; 2: 50, 404 |

*Wrong guess:* that a deterministic destination, and a move only from an outlier, would settle. Near capacity, a relay is too large a unit: whoever takes it becomes the outlier.
So the load must not depend on the parent. With stripes, the random delay and its judgment of "steady" followers were deleted. They had only halved the moves between followers whose lag varies, which the [last section](#moves) addresses.

In the second column, staying is still better than leaving, since three followers hardly carry the load. With links of 1.25 times the share, the steal time overloads the store under every rule.

## Stripes

A member's child sends a fetch beyond its least window to the link with the least product of keys in flight and recent latency. The links are the standby links, which it already had for probes and hedges.
There is no new message and no new window. A link with fetches that is silent for 625 ms is closed, and the parent gets those fetches, as it does after any error.

A cache entry must equal the tree's at the broker's head, and another member answers at its own version, which is at least the head's at the time of the request.

| The reply's version | An item is cached if |
|---|---|
| Equals the head | Always |
| Is later | It exists, and its last write is not after the head |
| Is earlier | No announcement since the request has named the key or one of its directories, or dropped the cache |

The parent gets a second request for only the other keys. `TestStripedReadsEqualTheTree` compares every answer with the tree, and failed when each of four conditions was removed.

### When to stripe

`BenchmarkExchange/relays`: 64 relays fetch 820 MB over links of 200 MB/s. Cells are the reads' seconds and other jobs' handoff p99 in ms, in one seed.

| Another follower gets a queued fetch | The leader | Equal links | One follower has 30% of its link |
|---|---|---|---|
| Roofline of the followers; of all members | | 1.02; 0.82 | 1.24; 0.95 |
| Never | Never | 1.10, 66 | 1.51, 73, with 16 moves |
| Always | Never | 1.43, 76 | 1.43, 110 |
| Always | Always | 1.10, 125 | 1.21, 187 |
| Always, in chunks of 128 keys | Never | 1.05, 83 | 1.26, 118 |
| If the parent is slow by `AddMargin` | Never | 1.10, 77 | 1.41, 76 |
| If the parent is an eighth slower | Never | 1.06, 82 | 1.27, 81 |
| The same | If the parent has twice its latency with the margin | 0.90, 124 | 1.04, 115 |
| **The same** | **Three times** | **0.94, 100** | **1.07, 101** |

- **Unconditional stripes were slower than none.** Four times the connections carry smaller packets, and a member's packet rate is finite. So equally loaded members share nothing.
- **The leader's link is not free.** It shortens the reads by 11 to 16%, and adds 20 ms to the other jobs' p99 meanwhile. It is used only while `BurstDetector` reports a burst, so never under a lasting load.
- With steal time on all hosts, the chosen rule took 1.08 s with a p99 of 123 ms, against 1.21 and 93.
- A fetch that has not queued is striped only if the parent is slow by `AddMargin`. A lasting load does not queue, because its window grows to twice its rate whatever the latency.

Not striped: reads that need a newer version, wide reads, tree nodes, and the fetches of a leaf below a relay, whose parent announces only the keys that it has returned.

## Moves

Children also followed whichever parent was fastest at the moment. Two changes apply to relays and leaves:

- An alternative counts as no faster than the node by which half of the compared ones have answered. With four followers, two must beat the parent.
- It also counts as no faster than that latency was in a quarter of the last 4 s (`flow.Baseline`), if this is 12 ms or more.

`TestFewBrokersMoveBetweenParentsThatVaryAlike`, in four seeds, from 2 s after the variation starts:

| Moves in 8 s; handoff p50; p99 | Stripes only | With both changes |
|---|---|---|
| 8 relays, whose followers lag by up to 300 ms | 9 to 16; 33 to 43; 122 to 176 | 0 to 1; 44 to 51; 147 to 176 |
| 16 leaves, whose relays add up to 100 ms | 23 to 40; 143 to 196; 392 to 405 | 4 to 8; 188 to 243; 364 to 411 |

- **The price is the median,** about a quarter more. Following the fastest does pay while it has spare capacity, which these relays' small load leaves it. All 8 then shared one follower.
- After a period in which all parents were slow, a move to one that recovers first starts up to 3 s later. Without the threshold of 12 ms that failed `TestLeafLeavesSlowRelayAndReturns`.
- The baseline needs a second to rise, so each child may still move once at the onset.
- Requiring both of a leaf's alternatives to be faster left no move at all. It was rejected: with a tenth of the relays slow, a fifth of their leaves would stay for good.
