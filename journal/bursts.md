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
