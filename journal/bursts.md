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
