# What a blocking call costs

## Problem

`saturate` with blocking calls made about 225,000 commits/s, and the goal is 372,000. It is bound by CPU time, of which the brokers and the client take two thirds.

## Method

Runs in sequence on a shared 18-core partition differed by up to 30%, more than any change here. So variants ran **at the same time**: either as different brokers of one cluster, timed by
`schedstat`, or as two clusters of half the size. A pair's CPU times for a commit then agree within a few percent. Its rates do not compare, because the clusters compete.
Profiles are from `perf record -e cpu-clock -g`. All machines were virtual AMD EPYC.

## Counts

For one small commit that meets an idle client and an idle leaf. The client's column is traced, and the leaf's is from the code.

| | Go client | Least | Leaf | Least |
|---|---|---|---|---|
| Thread wakeups | 2 | 1 | 2 | 2 |
| Reads; those that fail with `EAGAIN` | 3; 2 | 1; 0 | 2; 0 | 2; 0 |
| Writes | 1 | 1 | 2 | 2 |
| `epoll` calls | 2 or 3 | 0 | Up to 6 | 2 |
| Futex calls, goroutine handoffs | 0 | 0 | 0 | 0 |
| Allocations | Not counted | 0 | 8 before, 0 now | 0 |

The counts mislead. A system call on a socket in the cache is under 1 µs, and the time is in wakeups and in cache misses after them. In `saturate`, at 31 µs a commit in the brokers and 30 in the generator:

| Brokers | Share | Generator | Share |
|---|---|---|---|
| Go's scheduler and the context switch | 19% | Sending, of which waking the broker is most | 24% |
| TCP sends, with the member's receive path | 14% | Receiving | 12% |
| Sends to clients | 10% | Go's scheduler | 12% |
| Receiving | 12% | The check of an idle connection | 3% |
| Forwarding the commit and its reply | 25% | `context.AfterFunc` | 4% |
| TLS; invalidation | 5%; 4% | | |

No Go function has more than 2% by itself. Collections are under 1% of a broker, and a leaf has one P, so it never spins.

## Kept

### Small commits allocate nothing

The server reuses a commit's request, and a member's child its forwarded call. A commit that may be hedged or withdrawn is not reused, so a leaf below a relay still allocates that call.

| ms of CPU a second for each broker, all in one cluster | Run 1 | Run 2 |
|---|---|---|
| Before | 83.2 | 85.4 |
| Only the server's part | 84.1 | 85.4 |
| **Both parts** | 80.1 | 81.9 |

The wrong guess was 10%, which is what allocation and page faults had in the profile. A reused object misses the cache too. The server's part alone gains nothing, and the broker's was not measured alone.

### `recv` and `send`

The client uses these in place of `read` and `write`. Those had 3% of the profile, but the gain is below what the runs resolve.

### Both together

Three pairs of clusters with 32 brokers and 2,000 connections each, before and after. "After" also had the [single wakeup](#a-lone-caller-wakes-once), which by itself changed these CPU times by under 2%.
The host was busy in the first run of `jobs`.

| | Brokers, µs a commit | Members | Generator | Handoff p99, ms |
|---|---|---|---|---|
| `saturate` | 30.8, 30.5, 28.6; **28.6, 29.2, 27.3** | 42.3, 41.6, 33.5; 41.8, 40.8, 32.5 | 30.9, 31.0, 29.6; 30.4, 30.9, 29.7 | 156, 89, 84; 85, 91, 69 |
| `jobs`, at half of `local` | 408, 391, 380; 399, 383, 375 | 419, 461, 475; 417, 466, 472 | 425, 396, 384; 422, 397, 386 | 264, 22, 13; 268, 20, 15 |

The calls of `clients/benchmark` ran as two pairs. With the single wakeup, Go's counts and short listings took 78 to 108 µs in place of 60 to 90.
C, Python and the command line changed by no more than about 20% in either direction, except for one Python read of 16 MiB that took 45 ms in place of 16. In the other pair both took 26.

## Rejected

### A lone caller wakes once

Go's poller watches every socket for output space, and a Unix socket reports that whenever its peer reads. So each call woke the client twice, and the broker paid for the first wakeup before it forwarded the request.
In the commit "client: do not wake a caller when the broker reads its request", it watches an epoll instance that holds only the socket's input.
[broker-cpu.md](broker-cpu.md) had rejected this after timing only cached reads, in which the two wakeups merge.

One caller in a process of its own, µs, as the median of six simultaneous pairs. Both used the same brokers.

| Call | Client's CPU: without, with | Broker's CPU | Latency |
|---|---|---|---|
| `Put` | 81, 73 | 126, 117 | 969, 962 |
| `Fence` | 130, 116 | 272, 257 | 2,333, 2,195 |
| A read that misses | 55, 39 | 100, 89 | 211, 201 |
| **A cached read** | 33, 34 | 30, 30 | **73, 79** |

**It costs a lone caller's cached read 5 to 30 µs of latency,** since the needless wakeup had started the client's core early. It changes nothing in a generator with thousands of connections, whose threads are awake anyway: six pairs were within 2%.
A `Put` or `StreamCommit` of 8 MiB and the Redis gateway did not change beyond their noise.

It was kept at first, and then reverted for the second descriptor that each connection takes. By count, the generator of `wide` would go from 16,000 descriptors to just over the machine's hard limit of 20,000.
One epoll instance for the whole process would avoid that, and was not built.

### Wakeup moderation

A leaf with 64 slow requests in a row stopped watching its sockets, and ran a batch at an interval that was a fraction of their least latency. Any request that could be answered at once ended that.
It is the commit "transport: moderate the wakeups of a leaf with many slow requests", with the constants of each row. Six alternating runs of 4 s on 32 idle cores, of which the first two waited for their host:

| Interval | Commits/s, thousands | Brokers, µs a commit | Generator | Members |
|---|---|---|---|---|
| None | 220, 226, 246, 246, 234, 244 | 37 | 35 | 33 |
| An eighth, up to 2 ms | 225, 244, 263, 265, 257, 262 | 33 | 31 | 33 |
| A quarter, up to 3 ms | 229, 268, 275, 281, 273, 277 | 27 | 31 | 32 |

A sixteenth, up to 1 ms, cost brokers 0 to 7% more than none, because a busy leaf already handles two or three commits in a wakeup.

**The last row gains 14%, but only where 64 brokers share the members' cores.** With 2 brokers and 256 callers on 18 cores, it made 81, 84 and 81 thousand commits/s against 94, 96 and 107, and saved no CPU time.
With 64 callers the runs were too noisy to compare. A real node has one broker, and its blocking callers would get that loss. A leaf with any cached reads gets no gain. Telling the cases apart needs a controller that measures the shortage of cores.

### Others

| Attempt | Result |
|---|---|
| A leaf writes to the leader at most every 700 µs, and to its parent every 300 µs | At half of `dense` with 40,000 commits/s, the store took 9.1 to 9.7 cores without, 9.1 to 9.9 with the first, and 9.4 to 10.0 with both. The timer's wakeup probably costs what the packet does |
| No read before the wait, or no check of an idle connection | Not built. Each is 3% of the generator at most, and they are how a closed connection is noticed before a commit is sent into it |
| The reader passes its role to a waiting caller, and not to a new goroutine | Not built: about 4% of the generator, and nothing for a lone caller |
| A cheaper client for a job's start | Not built. A process of pipelined ranks had 140 ms of samples in an exchange of 1.4 s, about half of them in the generator's checks |

## What stands in the way

On the 32 cores above, a commit costs 33 µs in the members, 37 in the brokers and 35 in the generator, and they keep 25 cores busy. 372,000 commits/s would need 67 µs in place of 105.
Even moderation left 90. The client and the broker each make a send and a receive on a Unix socket that has left the cache, and one wakes the other. That is about a third of their time.
Only a transport in shared memory, or several calls in a write as in a `Pipeline`, removes it. Valkey's figure is for shared, pipelined connections.

Two leads came up: the Go client lists 1,000 values of 3 KB in 23 to 30 ms, where C takes 7, and a `Put` of 8 MiB costs it about 25 ms of CPU, where `StreamCommit` costs 3.
