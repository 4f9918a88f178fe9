# What else a read costs

## Problem

The reads of an exchange took half of its time, `saturate` had lost reads since 0.8.0, and a relay and a leaf had missed the goal of half their CPU time ([relay-cost.md](relay-cost.md)).

## Method

Variants ran **at the same time** on the same cores of a shared Xeon, and their CPU time is the number of samples of one system-wide profile. Two copies of one build differ by about 3%.

## Roofline

A burst of 16 random addresses for each rank moves about 300 bytes a key. The floor counts the profile's copies, encryption, and the cache misses that one lookup needs.

| Process | µs a key, measured | Floor | What the floor is |
|---|---|---|---|
| Member | 0.26 with 50,000 ranks; 1.5 with 500,000, on a slower host | Half | The tree's nodes (a third), encryption and the socket |
| Relay | 1.1 to 1.5 | A third | Decryption, encryption, four copies in the kernel and one into the cache |
| Leaf | 0.85; 2.3 on the slower host | A third | The same without the encryption |
| Blocking client | 0.8 | A third | The socket, and a copy into new memory |

The rest is flat: no function has more than 5%. Collections were about 2% of a leaf with a full cache, so an off-heap cache was not built. By calculation a burst displaces a fifth of a full
cache, because only a key's second miss leaves the probation ring.

## Attempts

| Change | Effect | Kept |
|---|---|---|
| A leaf reads the runtime's heap statistics once in 128 turns, and in every turn only under pressure. A fix after 0.8.0 had removed that condition | The function was 7 to 10% of every leaf profile. `jobs` at `local` gained only 2%, probably because other code now takes its cache misses | Yes |
| A relay's filter records a reply's keys without a branch on each word | 5% of its read path in a burst | Yes |
| No runtime timer is pending in a leaf, so its sleeps set no kernel timer | Not measured alone | Yes |
| Every broker has a [fetch window](window-jitter.md#windows-of-leaves) | See there | Yes |
| A partial reply is completed without a second lookup of its keys ("fetch: complete a partial reply without looking its keys up again") | 6% more samples in leaves | No |
| Huge pages for a broker's whole heap | 7% of the read path, and 2% at `local`, for 9 MiB more in a quiet leaf | No |
| The client prefetches its stack and the reply after a wait | 3% in `BenchmarkReadBurst`, and 1% in an exchange | No |
| The client waits in an epoll instance of its own, so that the broker's read of a request does not wake it | A lone caller took 16.6 µs of CPU in place of 11.9, and brokers gained nothing. That wakeup seems to prepare the core for the reply | No |
| A busy relay starts a batch at most every 300 µs | 0.38 and 0.48 cores in place of 0.46 and 0.49, but handoff p50 rose by 0.5 to 0.8 ms | No |
| No unsolicited announcement within 25 ms of another | Relay 0.51 and 0.51 cores; leaves 3% less | No |
| An index that grows with the cache | Not built. Page faults are a third of a new leaf's first burst, but only 10 to 20 ms in its life, and rehashing costs more | No |

At the target's share, in two pairs on a busy host, a relay took 0.34 and 0.49 cores against 0.36 and 0.55 with 0.8.0, and a leaf 0.0134 and 0.0131 against 0.0147 and 0.0142. That load lacked the other relays' writes.
**Both still miss the goal of half.** A leaf wakes 260 times a second there, for about 50 µs each. A third of that is in system calls, and the same code takes a few µs in a batch.

## Against 0.8.0

Three alternating runs under one generator, on 32 virtual AMD EPYC cores, which are slower than the Xeon of [job-start-figures.md](job-start-figures.md). The commands are those of that entry.
The first pair waited for its host's cores. The exchanges also have this release's cheaper fences. "Reads" is the time from the barrier's completion to the last read.

| | 0.8.0 | Now | Goal |
|---|---|---|---|
| `saturate`, M reads/s | 1.68, 2.34, 2.32 | 2.00, 2.25, 2.23 | 12 times etcd, which has 0.40 in docs/performance.md |
| `jobs` at `local`: brokers' cores | 2.29, 2.01, 2.03 | 2.38, 2.07, 2.20 | Half |
| Members' cores | 4.26, 4.09, 4.18 | 3.69, 3.61, 3.63 | 3.2 with the brokers |
| Fence at `dense`: reads, s | 1.6, 1.7; 1.2, 1.3; 1.2, 1.3 | 1.2, 1.6; 1.1, 1.1; 1.1, 1.2 | 1 with the fence |
| Other jobs' handoff p99, ms | 510, 338, 252 | 136, 51, 48 | 50 |
| With `--brokers 144 --sessions 50000 --ranks 200000` and light traffic: reads, s | 2.0, 2.1; 1.9, 1.9; 1.8, 1.8 | 1.5, 1.4; 1.5, 1.5; 1.5, 1.4 | |
| Other jobs' handoff p99, ms | 424, 475, 426 | 63, 141, 82 | 50 |

In the last case each of two relays passes 890,000 keys, at about 1.6 µs each. A relay of the target passes 145,000.
At `dense`, 26 of the 32 cores are busy during the reads, about 20 of them with the other jobs. These did not shorten the reads, in two or three runs each:
a fetch window of six times the size, four times as many reads in flight for the ranks, and Reno in place of BBR.

## A listing beside traffic

The benchmark of [bulk-reads.md](bulk-reads.md), with `--exchange-mode fence`, on those EPYC cores. Times are from the barrier's completion, and the roofline was measured before each run.

| | Time, s | Multiple of the roofline | Other jobs' handoff p99, ms |
|---|---|---|---|
| Alone | 6.0, 5.0, 5.6 | 1.5, 1.4, 1.5 | |
| Beside traffic | 13.4, 12.5, 12.5 | 3.3, 3.5, 3.3 | 28, 28, 26 |
| The same in a later series | 16.6, 13.8 | 4.3, 3.0 | 28, 122 |
| **A short step also follows a batch of few requests** | 13.0, 11.0 | 3.4, 2.4 | 25, 24 |

The second cell of the third row waited for its host's cores, and a third pair, which waited 890 s, is omitted. So the gain is about a fifth in the one clean pair, and the goal of 3 is not reliably met.
With that rule on all nodes, the handoff p99 beside `scans` in `noisy` rose from 7.5 and 7.9 to 9.1 and 9.6 ms, and the scans gained nothing. So only relays have it. That form was not timed again.

## Learners add read capacity

30 leaves with caches of 2 MB ran `saturate --scale dense --keys 300000 --sessions 15000 --connections 1 --duration 8s`. Each member shared one core with two busy loops, so that the members were the limit.

| Members | M keys read a second |
|---|---|
| 3 voters | 2.13, 2.16, 2.21 |
| 3 voters and 2 learners | 3.37, 3.23, 3.20 |

That is 1.5 times the rate for 1.67 times the members. With a whole core for each member, the leaves and the generator were the limit, and learners added nothing.
When learners joined a loaded cluster in one run on a busy host, the leaves spread unevenly: 17 of 30 were on the first learner, and none after the second had joined. The cause was not traced.
