# Striping a relay's fetches over the members

## Problem

On 12,100 brokers, two followers sent most of a start's 4.3 GB, and the leader none. At the target load, relays changed parents 505 times in 20 s, and leaves up to 7,000 times in 10 s of a start.
The assignment in the cluster file is even. But a relay took all its load to a new parent, so each move caused the next, and a follower that was left for a moment's lag had no child for 20 to 60 s.

## Method

`loadsim`, with five members and 32 relays whose reads miss. Each follower's link carries 1.5 times its share, and all hosts have steal time. The period is 17 s, from 3 s after the trigger.
Cells are the moves, and then handoff p50 and p99 in ms, for each seed. A dash means calls that were unanswered 0.2 s after the period.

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
So the load must not depend on the parent. With stripes, the random delay and its judgment of "steady" followers were deleted. They had only halved the moves between followers whose lag varies, which the [next change](#moves) addresses.

These two rows have the threshold of an eighth, which is described below. With the final rule, two seeds gave 0: 31, 71; 0: 30, 73, and 1: 53, 543; 0: 68, 190.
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
| The same | Three times | 0.94, 100 | 1.07, 101 |
| **If the parent is slow by `AddMargin`, in chunks of 128 keys** | **Three times** | **0.92, 106** | **1.07, 96** |

- **Unconditional stripes were slower than none.** Four times the connections carry smaller packets, and a member's packet rate is finite. So equally loaded members share nothing.
- **The leader's link is not free.** It shortens the reads by 11 to 16%, and adds 20 ms to the other jobs' p99 meanwhile. It is used only while `BurstDetector` reports a burst, so never under a lasting load.
- Fetches that have not queued are striped too. A lasting load does not queue, because its window grows to twice its rate whatever the latency.

### On many machines

The row before the last ran on five members and 110 relays with real links, in starts of 1M ranks. One follower had 35 to 47% steal time, and in three of the four starts with stripes it served nothing.

| | The median machine's reads, s | Other jobs' handoff p99, ms; that of `hops` |
|---|---|---|
| Without stripes | 3.7, 3.3 | 285; 195 |
| With them | 4.2, 3.2; 4.4, 3.8 | 360; 214, and 455; 249 |

**That is no gain, and probably a loss.** The load did spread: followers with 1 to 4 children sent 250 to 330 MB/s, and the leader 100 to 190. But the members' tunnels were at the limit of their CPUs, and sent about a tenth fewer bytes for that time.
Real latencies nearly always differ by an eighth, so the stripes were in effect unconditional. The simulation shows it with steal time, 8 ms of jitter and three times the cost of a packet, on 32 relays:

| Rule | Equal links: s, p99, packets | One follower has 30% |
|---|---|---|
| No stripes | 1.17, 92, 32,500 | 2.08, 91, 38,400 |
| An eighth slower | 1.20, 101, 35,600 | 1.47, 134, 39,000 |
| `AddMargin` | 1.14, 98, 32,900 | 1.47, 125, 37,800 |
| **`AddMargin`, in chunks of 128 keys** | **1.12, 87, 33,000** | **1.34, 112, 35,700** |
| In chunks of 256 | 1.15, 109, 33,200 | 1.47, 147, 36,300 |

The final rule then ran on another such cluster, with quiet members, alternately with release 0.9.0. The new nodes also had this release's other changes.

| Reads of two starts, s | The median machine | 90% | Other jobs' handoff p99, ms; that of `hops` |
|---|---|---|---|
| 0.9.0 | 3.0, 2.8 | 3.4, 3.2 | 248; 133 |
| **New,** with a handover | 2.3, 2.5 | 2.7, 2.8 | 532; 201 |
| 0.9.0 | 2.6, 2.4 | 3.3, 2.8 | 151; 97 |
| **New** | 2.3, 2.5 | 2.7, 2.8 | 195; 159 |

Each follower sent 350 to 535 MB/s, with 7 to 46 children. Plain TCP needed 1.6 s for these bytes from five members. The other jobs' p99 is no better.

Not striped: reads that need a newer version, wide reads, tree nodes, and the fetches of a leaf below a relay, whose parent announces only the keys that it has returned.

## Moves

Children also followed whichever parent was fastest at the moment. On 12,160 brokers under overload, most moves had another cause: up to 654 relays in 10 s left a follower that reported 400 ms of lag, and a follower had 0 to 111 of 160.

- An alternative now counts as no faster than the node by which half of the compared ones have answered. With four followers, two must beat the parent.
- It also counts as no faster than it was in a quarter of the last 4 s (`flow.Baseline`), if this is 12 ms or more.
- The 400 ms of lag grow by twice the lowest baseline of the other followers.

`TestFewBrokersMoveBetweenParentsThatVaryAlike`, from 2 s after the variation starts. Cells are the moves in 8 s, and handoff p50 in ms, over four to eight seeds.

| | Stripes only | One baseline, of the rounds' best latencies | And the rule for lag | **A baseline for each node** |
|---|---|---|---|---|
| 8 relays; followers lag by up to 300 ms | 9 to 16; 33 to 43 | 0 to 1; 44 to 51 | 0 to 2; 36 to 56 | 0 to 1; 37 to 56 |
| They lag by up to 800 ms | | 24 to 58; 114 to 133 | 2 to 9; 98 to 128 | 0 to 6; 104 to 151 |
| 16 leaves; relays add up to 100 ms | 23 to 40; 143 to 196 | 4 to 8; 188 to 243 | 2 to 17; 184 to 266 | 0 to 5; 142 to 251 |

With the 32 relays and limited links above, and lags of up to 800 ms that change five times a second, the rule for lag cut 182 and 216 moves in 12 s to 9 and 12. Handoff p50 fell from 291 and 257 ms to 151, and read p99 from 689 and 523 to 129 and 142.
With lags that change every 1.5 s, 172 moves became 42 and 27, and one follower still had up to 24 relays.

On 160 relays under overload, the moves for latency fell from about 670 in a run to about 27 with the first two rules. Those runs preceded the rule for lag, and one had 1,031 moves for that reason.

- **With spare capacity, the price is the median,** about a quarter more. Following the fastest then pays: all 8 relays shared one follower.
- A move to a node that was slow a moment ago starts up to 3 s later. Without the threshold of 12 ms, that failed `TestLeafLeavesSlowRelayAndReturns`.
- The baseline needs a second to rise, so a child may still move at the onset: 13 and 17 moves of 48 leaves in the first 10 s, against 119 and 115.
- A slow probe counts for at most two of the baseline's 16 intervals. When it counted for all that it spanned, one stall of all followers blocked moves for 3 s.
- Requiring both of a leaf's alternatives to be faster left no move at all. It was rejected: with a tenth of the relays slow, a fifth of their leaves would stay for good.

`TestStealTimeOnAllHostsMovesNothing` then failed at its seed. In a burst of steal time, a leaf's gain touched 200 ms once, and from there it could only grow, although the burst had ended.
That rule lets the siblings of a first mover follow from an overloaded parent. It now applies only if the parent was late in eight consecutive rounds. Seeds 1 to 6 have no move, and still leave a capped or starved parent in time.

## Faults and the usual load, with real processes

These are on 18 cores of a shared machine, before "upstream: stripe only from a clearly slower parent, in chunks", with 32 brokers and 5,000 commits a second. Cells are handoff p99 in ms, in single runs. No call failed.

| `degraded`, from 1.6 s after the onset | Healthy | Delay | CPU | Link |
|---|---|---|---|---|
| A follower of three | 10.8 | 16.1 | 9.4 | 9.2 |
| A relay | 11.7 | | 14.1 | 14.1 |
| Two followers of five | 11.7 | | | 22.9 |

The last row exceeds its goal of 22.5, but began before the goal's 3 s. From 3 s on, another run had 9.9 ms and 185 at the onset, and 0.9.0's rules had 14.3 and 561. In `failover` the longest handoff took 86 ms.

Six alternating pairs of `jobs` at `local`, with the final rules and without, gave medians of 3.1 and 3.0 ms for p50, 11.3 and 10.1 for p99, and 7.6 and 7.5 cores. The p99 ranged from 8.7 to 75 and from 7.5 to 18, so that excludes only a large cost.

## The cost of a start's reads on one machine

`exchange --scale dense --exchange-mode fence --brokers 8 --ranks 100000 --sessions 125000 --keys 500000 --commit-rate 15000 --read-rate 800000`, on 18 cores. The reads took 0.35 to 0.74 s in all variants.

- **The windows are not the limit.** With 1, 4 and 16 times the least window, the reads took 0.69 and 0.51 s, 0.74 and 0.52, and 0.56 and 0.53.
- **Stripes gain nothing here,** since all processes share the cores: 0.42 to 0.56 s with them, and 0.35 to 0.51 without. Other jobs' p99 was 28 and 32 ms, against 35 and 38.
- A broker's one loop was 69% busy, and took 1.45 µs for each key, the other jobs' included. A member took about 0.5 µs to find a fetched key. All processes together used 14 of the 18 cores.

| Of a broker's time | Percent |
|---|---|
| System calls | 22 |
| Cache lookups: on arrival, after the queue, and after the fetch | 18 |
| Filling the cache | 11 |
| Encoding the reply | 6 |
| Sharing and sending fetches | 6 |
| Receiving TLS, with its system calls | 6 |

No term is large. Dropping the two repeated lookups would save at most a tenth, and was not built. The reads of 200,000 ranks are 3.2M keys, so brokers need about 4.6 CPU seconds, and no fewer than 0.3 s on 16 loops.

## Open

- **The leader stops serving a start after 1 to 2 s,** while it is 60% idle. With three members the reads then took 5.2 and 6.6 s. The likely cause is that `BurstDetector` takes the rate for the usual one, soonest in a young broker; it was not traced.
  Without that condition, an overload of commits could send reads to the leader's link, which is then the bottleneck.
- **The children are not even, only their fetches are.** About 100 relays still move during a fence, when a follower lags, and return after 20 to 60 s. Token reads and announcements follow the children.
- A stripe waits until its member has the broker's version, so a lagging follower serves few.
- The reads are bound by the members' network CPU. The windows were not changed.
- The choices of parents that failed were measured as local edits, and have no commit.
