# The commit path against 0.8.0, Valkey and etcd

## Method

An otherwise idle virtual machine with 32 EPYC cores, unless stated. Both builds ran alternately under one generator, and a cell lists all runs in order. The commands are those of
[job-start-figures.md](job-start-figures.md), but a temporary patch ran only the commits of `saturate`, for 10 s. "Now" has every change up to "broker: keep an overloaded store at its capacity". No Rootcast call in the next table failed.

| | 0.8.0 | Now | Goal |
|---|---|---|---|
| `saturate`, thousands of commits/s | 205, 249, 249 | **162**, 228, 237 | 10 times etcd: 417 |
| Dense at 160,000 commits/s: handoff p50, ms | 52, 34, 22 | **893**, 22, 17 | 5 |
| p99, ms | 137, 118, 213 | **4,751**, 85, 54 | 15 |
| Local: p50, ms | 3.07, 3.01, 2.93 | 2.90, 2.78, 2.73 | 1.3 |
| p99, ms | 5.5, 5.9, 5.5 | 5.6, 5.3, 5.2 | 3 |
| Members' and brokers' cores | 6.4, 6.4, 6.3 | 5.8, 5.8, 5.8 | 3.2 |
| `wide` with 200,000 keys for 8 s: p99, ms | 16.3 | 21.3, and 12.2 without polling | 7 |
| Its members' cores | 4.1 | 3.3, and 3.1 without polling | 2 |

In `wide` the generator's own lateness had a p99 of 3.6 to 7.7 ms.

## The collapse at dense

It had two causes.

**The send windows** took a load that starts at once for a burst. Commits waited for seconds in the leaves while the leader answered in 6.6 ms. On 16 Xeon cores beside other work, one run each sustained 95,000 commits/s before
the rule for growing backlogs ([window-jitter.md](window-jitter.md)), 144,000 with it, and 158,000 with 0.8.0. In `saturate`, commit p99 fell from 367 to 56 ms there.

**The first run on a new machine still collapses.** The bold runs above were such runs, and on a second machine the first runs made 128,000 commits/s in `saturate` and 72,000 at dense. The other six runs at dense held the rate, and so did 0.8.0 each time.
A member then grows to 5.5 GiB within seconds, for the history, against 1.7 GiB. So slow first uses of the guest's pages remain the likely cause. It was not traced.

"history: pace the first growth of the window" limits that growth to 128 MiB/s, once in a member's life, and lowered its size at dense from 4.4–5.3 to 2.6–2.9 GiB. It was measured only on a busy machine whose memory had been used before, showed no gain there, and was removed.
**On a new machine it did not prevent the collapse.** There, alternating runs had these handoff p99 in milliseconds, in the order in which they ran:

| Paced, 3.0 GiB a member | Unpaced, 4.6 to 5.3 GiB |
|---|---|
| **2,687** | **4,784** |
| 391 | 91 |
| 93 | 344 |

Both runs that used more memory than any earlier one collapsed, and no other did. That supports the cause. Faulting pages in ahead of their use, on another thread, is untried.

## The loss in `saturate`

No thread is the limit. The processes use 26 of 32 hardware threads, and a commit costs 34 µs in the members, 39 in the brokers and 37 in the generator. 417,000 commits/s would need 46 cores.
These runs of 3 s are the three without steal time on another machine, before the last changes.

| Variant | Thousands of commits/s |
|---|---|
| 0.8.0 | 249, 256, 258 |
| With the new builds, windows and thread for log writes | 226, 227, 225 |
| The history of 0.8.0 | 235, 238, 237 |
| No packed entries | 225, 232, 235 |
| Asynchronous I/O in place of the thread | 230, 231, 234 |
| Builds on 4 of 8 Ps | 221, 231, 230 |
| No proposal during the leader's sync, whatever its size | 225, 228, 223 |

So the loss is a sum of small costs, each of which buys something. Clearing the history's new pages was 3% of a member's profile.

Each checkpoint also rewrote all deduplication records, about 300 MB at this rate, and their size did not count toward the log that triggers the next. Now it does. One member wrote 1.6 GB in 32 s in place of 3.4, in one pair of runs, and was no faster.

## The members' CPU at a low rate

A member spends about 0.2 to 0.3 ms on each entry, and a faster machine only makes more entries: 4,700 a second for 10,000 commits on 16 Xeon cores. There, in three runs each:

| Local | Handoff p50, ms | Members' cores | With the brokers |
|---|---|---|---|
| **As it is** | 0.72, 0.78, 0.73 | 3.9, 4.0, 3.9 | 5.1 to 5.3 |
| Without polling | 1.04, 0.94, 1.02 | 3.3, 3.3, 3.2 | 4.5 to 4.6 |
| And at most one entry in 0.6 ms | 1.35, 1.33, 1.30 | 2.2, 2.4, 2.4 | 3.4 to 3.7 |
| And at most one in 1 ms | 1.53, 1.65, 1.56 | 1.9, 2.0, 2.0 | 3.1 to 3.4 |

So the goals of 1.3 ms and 3.2 cores exclude each other. Members have machines of their own, so the latency was kept, and the few lines of pacing were not committed. p99 was 2.6, 2.6 and 3.7 ms as it is.

Two wakeups were removed. These are three members at 100 commits/s for 4 s, in three runs:

| | Context switches, thousands | CPU time, s |
|---|---|---|
| Before | 33.7, 35.1, 35.8 | 0.87, 0.78, 0.90 |
| A finished inline task runs the next batch at once | 34.1, 32.5, 33.4 | 0.81, 0.71, 0.87 |
| And the witness is written by a raw system call | 22.5, 23.1, 22.1 | 0.65, 0.63, 0.75 |

## Valkey and etcd

One run each at `local` with 200,000 keys: `saturate` with phases of 3 s, and `jobs` for 6 s.

| | Rootcast | Valkey 9 | Valkey without rewrites of its log | etcd |
|---|---|---|---|---|
| `saturate`: commits/s | 226,000 | 211,000 | | 42,000 |
| Reads/s | 2.01M | 1.04M | | 355,000 |
| The store's cores | 15.9 | 5.3 | | 14.6 |
| `jobs`: handoff p50 / p99, ms | 3.0 / 6.2 | 5.5 / 60 | 5.0 / 28 | Overloaded: 5,100 of 10,000 commits/s, 118 failures |
| The store's cores | 8.9 | 3.8 | 3.4 | 14.6 |
| Largest member, MiB | 617 | 85 | 84 | 1,458 |

Rootcast has 1.07 times Valkey's commits and 1.9 times its reads, where the goals were twice each, and 5.4 and 5.6 times etcd's, where they were 10 and 12.
**Valkey wins on CPU and memory:** it makes nearly as many commits on a third of the cores, with a seventh of the memory in `jobs`. Its sessions share connections and batches, and its failover can lose acknowledged writes.
The handoff p99 at Valkey's highest sustained rate was not measured.
