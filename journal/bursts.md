# Other jobs' latency while a large job starts

## Problem

During `exchange` at `dense`, the other jobs' handoff p99 was 440 to 600 ms against a goal of 50. With 62,500 ranks on a broker, calls were refused as `overloaded` and retried until they failed.

## Method

A temporary patch made every process sum its stages in intervals of 100 ms: a handoff's commit and read, the windows' limits and latencies, loop batches, builds and CPU time.
Unless a section says otherwise, runs have half of `dense` on 16 cores: `--brokers 8 --sessions 125000 --commit-rate 20000 --read-rate 1000000 --keys 1000000`.
Other work shared the host and the disk, so one build took 1.3 s in one run and 2.2 s in another.

## Where a handoff waited

| Phase | Wait | Cause |
|---|---|---|
| Publishing | 30 to 70 ms in the commit, and as long for the version | A leaf's window counted the burst as its usual rate, and so reached 2,000 commits in 300 ms. The burst then waited in the members, first in, first out, and builds took 20 to 45 ms |
| Reading | 50 to 90 ms in each step | A leaf had no window for fetches. Its loop handled up to 1 MiB of replies in a batch, and the handoff's frames were behind them |
| Both | Batches of 20 to 60 ms in brokers | 12,500 reads are 26 MB in a broker. That evicts its spare cache, causes collections, and passes its limit of 20 MiB |
| Both | Up to 100 ms for a core | Ranks at niceness 10 kept cores to themselves, while brokers shared others |

A build costs 2.8 µs a key at 1,750 keys and at 7,500, so the large batches gained nothing.

## Changes

Each row adds to the previous one. A run has two exchanges, and most rows have only one run, so only large differences mean anything.

| Change | Exchange, s | Handoff p99, ms | Highest handoff in 100 ms of publishing; of reading, ms |
|---|---|---|---|
| None | 2.2; 1.3 on a quiet host | 216; 101 | 60 to 160; 90 to 170 |
| A leaf's window allows 5 ms of delay, and applies to fetches | 2.8 | 179 | 40 to 60; 80 to 340 |
| The generator's ranks exist beforehand, under `SCHED_IDLE` | 2.6 | 54 | |
| The client limits its concurrent calls | 2.3; 1.4 on a quiet host | 69; 29 | 35 to 55; 30 to 55 on the quiet host |

The third row changes the generator, and is no gain of the store.

### The window

The limit changes in proportion to the latency's distance from the usual one plus the allowed delay, so it settles where doubling and halving had oscillated.
The price is throughput in a burst: about 190,000 commits/s at a latency of 7 ms, against 250,000 at 30 ms.

- **The usual rate was a mean over 5 s.** When the disk stalled 2 s after the load began, it was too low, and ordinary commits queued for 1.3 s. It is now the highest of recent seconds.
- **`saturate` fell from 281,000 to 212,000 commits/s,** because its 62 callers on each broker always form a queue. A short queue therefore counts toward the usual rate.
- **"Short" first meant twice the limit.** The client's limit makes a burst look like 2,048 callers, so a window that once passed a third of that doubled until it held them all. It now means twice the least limit.
- **Ranks that started over 500 ms left the queue empty,** so the usual latency followed the burst by a third in each 100 ms, and a peak rate of 250 ms did too. Windows reached 500 to 700 commits at 18 ms.
  A loaded window now samples its latency ten times less often, and the rate is that of a second.
- A closed loop with a longer queue cannot be told from a burst. After 2 s its allowed delay triples.

### Relays

Real jobs have few ranks on a node, and relays between the nodes and the members. `go test ./internal/harness/loadsim -run '^$' -bench Exchange -benchtime 1x` simulates their reads,
with followers that send 200 MB/s. The least fetch windows of 64 relays were 17 MB, which every other fetch waited for.

| Least window, keys | Allowed delay, ms | 64 relays: read, s | Handoff p50, p99, ms | 4 relays of 62 leaves: read, s | Handoff p50, p99, ms |
|---|---|---|---|---|---|
| 1,024, as in 0.8.0 | 0 | 1.09 | 52, 67 | 1.12 | 55, 127 |
| 256 | 0 | 1.09 | 20, 27 | 1.19 | 21, 120 |
| **256** | **5** | 1.10 | 23, 35 | 1.17 | 26, 117 |
| 128 | 5 | 1.09 | 23, 30 | 1.20 | 26, 121 |

The last column still misses the goal. The likely cause, which was not traced, is the read of 4,000 keys on each leaf: a relay then sends 67 MB at once, which is 330 ms of its link.
Fetching those in segments at each leaf would, by calculation, still leave 40 to 100 ms in flight, and makes every lone wide read slower. It was not built.

### The limit in the client

A node with thousands of ranks in one process, or a Redis gateway, has them all on a few connections. The options were:

| Option | Result |
|---|---|
| The broker stops reading a connection | Not built. Renewals, keepalives and cached reads would wait behind the burst, and a waiting commit could end with an unknown outcome |
| The broker sends credits | Not built. It needs a message in every client, and still an initial limit |
| A slot expires after a fixed time | Not built. A time that is short enough for stalled calls admits a burst faster than members commit it |
| A fixed limit with a fair queue, which doubles while calls stall | **Chosen.** A waiting call has no buffer and was certainly not sent. One client makes at most 512 commits in a round trip, and a pipeline has no limit |

The first version doubled its limit until no call waited. When a barrier released 62,500 goroutines of one process, the timer overtook them and the running calls looked stalled.
On 2 cores, the mean limit during the reads was then 55,000 keys. It is 6,000 now that the check yields to runnable goroutines first, and progress halves the addition.

### Cheaper steps

| Change | Effect |
|---|---|
| A cached entry's directories are checked with one hash and a bitmap | A hit after any deletion: 380, 380, 341 ns a key before, and 240, 243, 138 after. That check was 11% of a broker during the reads |
| The fair queue keeps an only child out of its map | 700 to 480 ns for an item of a burst in one run each. Its hash then became FNV, because the client must not link xxh3: 700 ns in one run |

A counter needed no change: 100,000 ranks add to one key in 0.38 and 0.42 s, where their puts take 0.55 s, and the other jobs' p99 is 26 ms.

## Result

An otherwise idle machine with 32 virtual AMD EPYC cores, `--keys 2000000 --warmup 2s`, three alternating runs. The newer build also has cheaper barriers and the members' new commit path, and lacks the last fix of the client's limit.
Each build ran under its own generator.

| | 0.8.0 | After | Goal |
|---|---|---|---|
| `exchange` at `dense`: median, s | 6.6, 5.6, 3.5 | 4.2, 3.5, 3.3 | 2.5 |
| Other jobs' handoff p50, ms | 196, 139, 109 | 23, 23, 24 | |
| Their p99, ms | 840, 479, 395 | 158, 129, 125 | 50 |
| With `Fence`, the longer of two, s | | 3.0, 2.5, 2.3 | 1 |
| 1M ranks on 16 brokers, s | Failed earlier | Failed at a timeout of 30 s; 26.7, 26.7 | |
| Their other jobs' p99, ms | | 1,016, 395, 387 | |
| `saturate` at `local`, commits/s | 152,000, 232,000, 236,000 | 202,000, 210,000, 215,000 | 300,000 |
| Its reads/s | 1.18M, 2.05M, 2.25M | 2.02M, 2.15M, 2.19M | 1.8M |

**The goals are missed there.** Half of the load on 16 Xeon cores of another machine gave 1.15 s and a p99 of 24 ms, and 500,000 ranks 7.7 s and 45 ms.
On the larger machine the generator needed 3.4 times the cores for twice the load, and the store and the generator used 23 cores without the ranks. Those runs were not traced, but three quarters of `dense` on the 16 Xeon cores behaved like them.
There the other jobs alone used 12 cores, and the members' threads waited for a core as long as they ran. One run each:

| Variant | Exchange, s | Handoff p99, ms | Mean of the longest broker batch in 100 ms of reading, ms |
|---|---|---|---|
| As it is | 4.5 | 101 | 18 |
| Ranks at niceness 10 | 3.9 | 164 | 43 |
| Fetches may add 20 ms, not 5 | 4.2 | 205 | 44 |

So `SCHED_IDLE` trades the exchange's time for the others' latency once cores are short. On 2 saturated cores an exchange took 31 s at niceness 10, and timed out under it.

With 62,500 ranks on each broker beside 210,000 reads/s, the brokers' one loop was the limit: 88% busy on average, a fifth of that in collections, with batches of 40 to 50 ms.
The reads then made 37,000 ranks a second on 8 brokers, against 160,000 beside 125,000 reads/s, and did not end within 24 s. Neither the decay of the client's limit nor a larger delay changed that.
The next things to try are more room between a full cache and a leaf's heap limit, now about 8 MB, and keeping a burst's keys, which are read once, from evicting the other jobs' entries.

A missing key costs about 0.7 µs in a broker, 0.2 in a member and 1.2 in a rank's process, of which a third is the generator's check. Its ten copies of 300 bytes need about 0.3 µs, and its cache misses 0.2.
No function has more than 7% of any profile. In `saturate`, a blocking commit costs the client and the broker 12 µs each, a third to a half of it in system calls.
