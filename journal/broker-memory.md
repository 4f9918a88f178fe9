# Memory of a broker under combined overloads

The goal is 128 MiB for a leaf and 1 GiB for a relay, under any load. [wakeups.md](wakeups.md) left a leaf at 163 MiB under two
overloads, and blamed the sum of its separate budgets. That was only part of it.

```sh
go test ./test/promises -run CombinedOverloads -audit -v -cpu 3
```

Each case runs for 10 s. "All" is 21 loads at once: the 15 greedy clients, two kinds of 32 MiB commits, 300 clients that do not read,
floods of commits and of misses, and 8,000 connections with half a request each. The figures are peak RSS in MiB from single runs on
a machine at a load average of 15 to 45. The steps were measured in groups, so a row does not isolate each of its changes.

| Leaf | Largest commits | With stalled readers | With 20 MB reads | Greedy readers | Miss flood | All |
|---|---|---|---|---|---|---|
| Before | 159 | 311 | 186 | 172, 179 | 166 | 274, 315 |
| 1. Two joint budgets; abandoned requests stay charged; commits not copied (9a7e429) | | 135 | | 139 | 106 | 147 |
| 2. Large replies passed through; exact chunk sizes; 64 bytes a key | 121 | 130 | 120 | 150 | | 144 |
| 3. A shared frame counts until its end; a backlog is not pooled | 110 | 132 | 112 | 131 | | 139 |
| 4. Buffers yield to requests (300d5cb) | | 114 | | 121 | | 126, 128 |
| 5. An entry cache of 23 MiB, not 16; requests 20 MiB, not 24 (085ddad) | | | | | | 120 to 150 |
| 6. A collection past the soft limit | | | 159 | 130 | | 119, 126 |
| 7. A large cached reply is copied once, after room is made (5070ecc) | 102 | 115 | 110 | 115 | 102 | 119, 120, 122 |

Rows 1 and "before" ran the brokers with `GOMAXPROCS=3` by mistake. At 5070ecc a relay peaks at 618 to 775 MiB.

## What held the memory

- **Requests that had ended.** A request was refunded when it timed out or its connection closed, but the callback of its fetch kept
  it alive: 77 MB in one profile, against a budget of 40. It now stays charged until the backend answers. So does a closed feed.
- **Copies.** A commit was copied into its upstream frame, and its keys again for validation. A 20 MB reply was copied at each hop.
  A cached one was copied twice, which showed only when the entry cache had grown enough to hold it (row 6).
- **The written part of a shared frame.** Its last chunk keeps all 32 MiB alive, while the output counted 5.
- **Garbage.** The runtime gives up its soft limit when collecting takes half the CPU time: 122 MiB of objects, 83 of them live.
- **Wide reads at an exact version** bypassed the queue for wide reads: 179 MiB, and 104 with it.

## Options

| Option | Result |
|---|---|
| Smaller separate budgets | Rejected by arithmetic: a largest commit beside a largest reply needs 53 MiB, and the executable, runtime and caches take 54 |
| Shed on the live heap that the collector measures | Not built. It needs no estimates, but it lags by a cycle, cannot tell whom to refuse, and a passing 32 MiB commit would shed everybody |
| Two fixed joint budgets, for tables and for buffers | Rows 1 to 3: both are full at once, and the sum is still too large |
| The same, with buffers and the node cache yielding to the tables (kept) | Waiting requests cannot be evicted, so the evictable parts give way |

It costs capacity: one connection to a leaf holds about 11,000 watches or key waits, down from about 20,000. Under "all", the floods are
almost entirely refused, and slow readers lose their connections. The bound rests on estimated costs, with a margin of 6 MiB.

## Recovery

| After | Before | Now |
|---|---|---|
| A flood of commits or misses, 6 to 10 times the served rate | 0.4, 0.9 s | 0.08 to 0.20 s |
| Largest commits and stalled readers | 7.4 s | 0.4 s |
| All | 10, 12 s | 1.4, 1.4, 1.9 s |

The "before" times start at the loads' deadline, and the later ones when their goroutines have ended, which is a little later. The first
guess was the replies queued on the parent's link. Bounding those gained nothing measurable here (2.5 s before, 2.5 and 3.4 s after). A
profile showed the broker serving the requests left in the sockets of clients that had gone. It now stops 100 ms after a failed write.

## The Redis gateway

Eight Redis clients with 16 MiB values took a leaf to 298 MiB. The gateway had 96 MiB of its own. A value was in a doubling input
buffer, a step, the client's commit body, the client's output queue and the broker's input. The audit now has eight Redis loads: those values,
appends, 32 MiB commits and replies, commits of 100,000 keys, wide `MGET` and `SCAN`, 200 deep pipelines, 350 stalled clients, and 4,000
connections, of which 1,000 are blocked. Peak RSS in MiB, at a load average of 30 to 90; each number is one run.

| Leaf | Values | 32 MiB | 100,000 keys | Wide reads | All Redis | All Redis and native |
|---|---|---|---|---|---|---|
| Before | 298 | | | | | |
| 1. Values read in place, `StreamCommit`, shared reply segments, one overdrawer, pooled buffers, caches yield | 97 | 102 | 115 | 399 | 181 | 134 |
| 2. A workspace no longer pins a replaced batch (8524333) | | | | 106 | 120, 192 | 139 |
| 3. Idle connections have no goroutine | | | | | 133, 175 | 146 |
| 4. Large commands are refused beside busy connections (6a9434a) | 94, 95, 95 | 101, 102 | 113, 114, 117 | 106 | 106 to 127 | 124, 127, 145 |
| 5. That rule counts native requests too (61fd164) | | 103 | 115 | | 106, 123 | 119, 132, 153, 160 |
| 6. Native buffers yield below one frame under overload (60c754a) | 97 | 103 | 116, 122 | 109 | 106, 109, 117 | 105 to 126 in 7 runs; 136, 139 |

Step 1 was measured only as a whole. Step 3 did not lower the peaks by itself: stacks fell from 25 to 16 MiB. It is what lets step 4 admit
a largest commit beside 4,096 idle connections. Step 5 was made by arithmetic, and its runs show only how much the last column varies.
A relay under the last column's load peaked at 760 MiB.

| Option | Result |
|---|---|
| One copy of a commit: free the input while it is sent | Rejected: a retry after a failover or a conflict needs it |
| One copy: hand the body to the broker by reference | Not built. Encoding it needs both copies for a moment, and doing so in place could change bytes that an earlier attempt still has queued |
| Spool large commands to a file | Rejected: a broker has no disk, and a file in `/run` only hides the memory |
| Two copies, and the entry cache gives up 21 MiB (kept) | A commit above about 24 MiB empties a leaf's cache. One 16 MiB value does not |
| Stream a value's pages to the client | Rejected: a snapshot that expires in the middle of a reply leaves only closing the connection. A reply is held once instead |
| A semaphore | Rejected: commands that grow in steps deadlock on it until their timeouts. One overdrawer cannot |
| A fixed number of active connections | Rejected: commits that wait for a leader would block cached reads |

It costs concurrency: large commands run one at a time, 46 to 81 operations on 16 MiB values in 10 s. The rate before was not recorded.

## Every load at once

Step 6 left 2 of 9 runs above 128 MiB, and blamed the stacks of waiting commands. A goroutine profile at the peak showed what they waited for:
2,400 to 3,300 were queued on the mutex of the gateway's memory report. Each then made a report of its own, which takes a batch of the broker's loop.
Their stacks were not counted. The collection past the soft limit also compared only heap objects with that limit, and so ignored 35 MiB
of stacks, fragmentation and runtime structures.

These runs have the larger entry cache ([read-cost.md](read-cost.md)), filled before the load. The cluster and the clients shared three cores.

| All Redis and native loads, each step on top of the previous | Peak RSS of the leaf, MiB |
|---|---|
| Before | 122, 124, 127, 140 |
| 1. The collection counts all memory in use. Above 102 MiB of live memory, buffers shrink and further gateway workers wait. 32 large workspaces, not 64 | 107 to 132 in 10 runs, two above 128 |
| 2. Callers that waited for the mutex share a report. A large buffer is checked against the measurement before it is allocated. At most 512 connections are being admitted | 108 to 122 in 8 runs |
| 3. Admission waits for memory, in place of that count. The cache's spare is 44 MiB, not 36 | 109 to 120 in 12 runs |

After step 3, the other 20 cases peaked at 103 to 118 MiB, in one run each. The lighter ones are higher than before, because the cache now uses what they leave.
Recovery after every load at once took 0.05 to 1.5 s in 11 of the last 12 runs, and 3.6 s in one.

- Shedding on the measured heap was rejected above. It is now only a backstop: its threshold is above what a largest commit beside a largest reply needs, and the estimates still choose whom to close.
- Wrong guess: that the backstop would suffice. It cannot shed goroutines that wait for a mutex.
- The fixed count of step 2 was removed, because a user without a grant could fill it while there is no leader.

## One accountant

The loop, the server, the broker, the gateway, the heap check and the node each had totals and limits of their own, and passed them on through
four callbacks (last in e61866b). `internal/platform/budget` now has the totals, and the rules by which one part shrinks for another. A part still chooses what to
evict and keeps its own queue of waiters. The collection before a large Redis allocation runs on the connection's goroutine, and no longer stops the loop.

The audit now fails past the bound, so its margin mattered. The leaf peaked at 124 MiB. A sampler in the leaf showed 16 MiB of the executable's
pages and up to 111 MiB of the runtime's, although shedding starts at 102. Up to 4 MiB of new objects were assumed to be garbage, and were neither collected nor counted.

| Cluster and clients on two cores of a busy machine | Runs | Highest peak of the leaf, MiB | Runs above 120 |
|---|---|---|---|
| Before, each case once | 21 | 121 | 2 |
| One accountant, each case once and the heaviest three more times | 42 | 124 | 6 |
| New objects count (kept), each case once and the heaviest five more times | 41 | 120 | 0 |

A relay peaked at 810 MiB in its 21 cases. With `GOMEMLIMIT=off` the leaf reaches 229 MiB, and `TestLeafStaysWithinItsMemoryBound` fails as it should.

- Under largest commits beside largest reads, the leaf closed 61 to 93 connections a run before the last step, and 47 to 94 after it.
- Shedding at 96 MiB was rejected: that load alone has 102 MiB in use.
- Wrong guess: that free pages which the runtime had not returned made the peaks. Most samples at a peak had none.

## Garbage between two measurements

Once the Go client limited its concurrent calls, the leaf passed 128 MiB under all native loads in 3 of 14 runs. Fewer waiting requests leave the buffers and caches
at their full sizes, so the heap stays at its limit. A trace at each new peak showed the rest. Two cores of a busy machine, alternately with and without the client's limit:

| Each step on top of the previous | Peak RSS of the leaf, MiB |
|---|---|
| 1. Each MiB of new buffers and requests causes a measurement, which only large allocations and the gateway did. Free pages are returned before they would pass the limit | 116 to 127 in 28 runs |
| 2. The measurement also runs while the totals are low, as they are just after connections were closed | 118 to 134 in 12 runs, three past the bound |
| 3. A listing's page grows in steps of four. A collection is forced by the bytes allocated since the last forced one | 114 to 118 in 14 runs |

- One fetched segment resumed 64 listings in one callback, and `append` left about 6 MiB of garbage for each MiB of their pages.
- All of that was allocated during a concurrent collection, which counts it as live. So the measurement saw no garbage, and closed connections without freeing anything.
- Wrong guess: that step 1 was the fix. Its 28 runs passed by chance.

## Not solved

- The margin is 8 MiB, from measurements and not from a proof. Nothing sheds the 16,384 native connections that a leaf accepts.
- Under all native overloads, large Redis commands are almost never served: the broker does not read a streamed commit within its timeout.
- One connection can still hold a largest command beside a largest reply (docs/redis.md). That was not measured.

## The bounds in release 0.9.0

A leaf's caches have 32 MiB, and 44 MiB more while requests and buffers do not need it. A relay's have 256 MiB, and 400 more for large listings and values.

| Node | `GOMAXPROCS` | `GOMEMLIMIT` |
|---|---|---|
| Leaf | 1 | 96 MiB, plus `--cache-bytes` if given |
| Relay | 3, plus one for each loop | For each loop 900 MiB, plus `--cache-bytes` if given |
| Member | all CPUs, with one serving loop for every 2, up to 8 | A part of its memory limit. A higher value that you set is ignored |

`GOMEMLIMIT` is a soft limit. If a leaf's live memory exceeds it by 6 MiB, and also exceeds 102 MiB, the leaf closes the clients that buffer the most.
Unless you set `GOGC`, a member collects garbage once its heap has grown by half, and by at least 96 MiB. It lets the heap grow up to four times as much to keep collections a second apart.

These fixed bounds protect a node from overload. A leaf has one event loop. Each loop of a relay, and each serving loop of a member, has its own bounds.

| Bound of one event loop | Leaf | Relay or member | At the bound |
|---|---|---|---|
| Connections | 16,384 | 65,536 | New ones are refused |
| Unwritten output of one client | 256 KiB | 1 MiB | Its requests are not read |
| Unwritten output in total | 54 MiB | 256 MiB | The slowest connection is closed, stalled clients first |
| Input and output together | 54 MiB, less the use of the next row and of the Redis gateway. At least 38 MiB, unless those pass 44 MiB | A relay: 320 MiB, likewise, at least 128 MiB | The same. A large commit first waits for the previous one to leave |
| Open watches and connections together | 35 MiB: about 22,000 watches of one client or restricted user with short keys, and 20,000 with keys of 80 bytes | 224 MiB | A watch ends with `ErrQuotaExceeded`. A client gets at most twice what remains free. The watches of child brokers and of 0.8.0 clients count only in the next row |
| Requests, watches, awaited keys and connections together | 20 MiB, and up to 20 more for watches | 256 MiB, likewise | `ErrOverloaded`. A client gets at most as much as remains free. The node cache shrinks as this grows |
| Partly received requests | 2 MiB, plus one request | 64 MiB, plus one request | Requests above 2 KiB wait. A restricted user gets half. A request that advances by less than 128 KiB in 10 s closes its connection, as does a restricted user's that blocks another user and advances by less than 2 MiB in 2 s |
