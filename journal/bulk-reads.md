# Bulk reads down the tree

## Problem

After an address exchange, each of 62 leaves under one relay lists 200,000 entries: 58 MB for each leaf, and 3.6 GB in all. With 0.8.0 that took 5 to 8 s alone and 25 to 32 s beside light traffic.

- The listing is 64,000 nodes of about 1 KB. The relay looked up, deduplicated and encoded each of them again for each child: 5.6 to 6.0 s of its one loop.
- A leaf asked for the next 256 KiB only when the previous reply had been listed.
- Beside 100 small requests a second, each step of a transfer was followed by a timed pause three times as long, even in an idle loop.
- The relay's node cache had 64 MiB, half of it for scans, so late readers fetched everything again.

## Roofline

A program that only writes 58 MB in TLS records to each of 62 processes, which pass them through a Unix socket, takes **2.0 s** with one sending thread, as a relay's loop has.
With four it takes 0.57 s. A link of 10 Gbit/s needs 2.9 s, so one loop suffices for it, and the work on a relay's loop was not spread further.

All figures are from 16 cores of a shared 32-core Xeon, unless they say otherwise.

## Steps

The readers here are 62 sessions that only count their entries. Each cell has consecutive rounds of one run.

| Step | Time, s | Relay's CPU, s | A leaf's CPU, s |
|---|---|---|---|
| 0.8.0 | 8.5, 6.8 | 6.0, 5.6 | 0.46, 0.44 |
| Prefetched segments, and whole replies cached with a map entry and a pointer for each node | 7.0, 15.8, 18.3 | 3.8, 4.2, 4.3 | 0.8, 3.6, 3.8 |
| An index without pointers, and pages that stay encoded in the leaf and the client | 2.9, 3.2, 3.7 | 2.8, 2.7, 2.8 | 0.3, 0.9, 0.5 |
| Blocks take two thirds of the spare bytes, and each large child is a segment | 2.3, 2.2, 2.2 | 2.3, 2.1, 2.2 | 0.25, 0.22, 0.24 |
| The same, in a later run | 2.6, 2.6, 2.6 | 2.5, 2.5, 2.5 | 0.28, 0.30, 0.30 |

The members sent 64,200 to 64,400 nodes for 62 readers, and 64,500 for one. One reader through a relay takes 0.23 to 0.27 s, and took 1.0 s.
In the relay's profile, system calls and encryption are now three quarters of the time.

Each change by itself, with 12 leaves and everything on two cores:

| Without | Relay's CPU, s | One reader, s |
|---|---|---|
| Nothing | 1.06, 1.00, 0.97 | 0.75 |
| Shared replies | 1.33, 1.21, 1.17 | 0.74 |
| Prefetching | 0.99, 0.93, 0.88 | 0.99 |
| All (0.8.0) | 1.56, 1.55, 1.34 | 1.00 |

On a simulated link of 10 ms, 344 fetches take 69 round trips. The spare cache was checked in a test and not timed: three staggered leaves read 80 MB, and the member sends it once.

## The benchmark

`exchange` with the flags of [baselines-0.8.0.md](baselines-0.8.0.md), and `--keys 200000`. The figure is `exchange_read_s` less `exchange_released_s`. Its readers keep and check every entry.

The host's other load varied, so the last series measured the roofline before each pair of runs.

| Series | Roofline, s | Alone, s | Beside traffic, s |
|---|---|---|---|
| 0.8.0 | | 6.5 | 24.4 |
| In the same series as that | | 4.2, 3.6 | 8.2, 6.9 |
| Earlier, on a quieter host | 2.0, some minutes before | 2.6 | 5.2 |
| The last | 2.5, 3.2, 2.7 | 3.4, 4.4, 4.5 | 8.8, 11.2, 7.2 |

The goals were 1.5 times the roofline alone, and 3 times beside traffic. The last series has 1.4, 1.4 and 1.65, and 3.5, 3.5 and 2.6, so **the second goal was missed in two of three runs.**
That was not profiled. The relay's one loop also serves its leaves' share of 10,000 commits and 100,000 reads a second, and encrypting on other threads is the next thing to try.
In this benchmark the members send 129,000 nodes, twice the listing, as they did with 0.8.0. With 20,000 ranks they send it once. Leaves that move to a second relay during the puts would explain it, which was not checked.

## Idle time

A background step now runs in each batch that has served no small request, and otherwise when a quarter of the time is due. There is no timer.
`noisy` at `small`, on 8 cores, one run of 3 s for each phase:

| Phase | Handoff p99 before, ms | After | The heavy user's rate before | After |
|---|---|---|---|---|
| `jobs` alone | 11.0 | 7.2 | | |
| `scans` | 12.5 | 10.2 | 2.1M keys/s | 5.1M |
| `values` | 47.9 | 18.1 | 4.0 values/s | 7.7 |
| `storm` | 21.3 | 15.9 | on schedule | on schedule |

The two runs differ by a third without a heavy user, so they show only that small requests did not get much slower. `storm` at `local` had a p50 of 195 ms before and 155 after, and a p99 of 287 and 313.

## Failures and wrong guesses

- **The first version was slower than 0.8.0.** A leaf's blocks took all 44 MiB of spare memory. Its live heap was then 84 MB under a goal of 85, so it collected every few milliseconds.
- **Segments as one chain.** Continuing where the last reply ended kept only two fetches in flight. A node with large children now has a segment for each.
- **Charging a queued request for its cached reply** counts one block once for each child. By calculation that is up to 200 MB of demand, which would evict those blocks. The task looks the reply up again.
  A tiny cache then evicted it each time, so a request that has fetched twice is answered at once.
- **Pooled input buffers of any size for dialed connections** raised the peak of a leaf under all overloads from 118 or 119 MiB to between 124 and 130. It was reverted.
- Not tried: forwarding whole pages instead of nodes. It would save the leaf its hashing, but pages depend on the version, and readers have different ones.

## Limits

A leaf keeps about 30 MiB of blocks. Readers on one node that are further apart than that in a listing each fetch it from the relay.
A relay with several loops has a cache and an uplink for each.
