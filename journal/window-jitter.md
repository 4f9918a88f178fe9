# Send windows on a jittery network

## Problem

On 9 machines with up to 55% steal time, each of four relays got its share of the target: 45,000 fetched keys a second. Reads waited 0.35 to 1.8 s in the relays' queues, and 9 to 96 ms for
the members, which were idle. A relay's throughput was its least window, 256 keys, divided by that latency.

A window had learned its usual latency and rate while the cluster was idle. A load that started at once was then a burst, and every latency above the idle one plus 5 ms shrank the window. It sampled
the latency again only after 2 s, and then by 3% in each round trip. At `dense` and 160,000 commits a second, the commit windows of leaves failed likewise: the load itself raised the latency by more than 15 ms.

## Method

An event simulation had only the windows, four first-in-first-out followers with 2.7M keys/s in all, and a round trip of 3 ms. Noise starts with the load. Each cell is one seed.
"Step" is the p99 in ms of 5 s of that share on 4 relays. A burst is 145,000 keys on each relay: its duration in s, and the p99 of other reads in ms.

| Rule | Step: 0 to 30 ms of jitter | 10 ms more | 50 ms more | Burst with jitter: 4 relays | Quiet burst: 32 relays | 110 relays | 110, at 13M keys/s |
|---|---|---|---|---|---|---|---|
| Before | 1,877 | 1,199 | 3,111 | 3.97, 55 | 1.83, 15 | 7.35, 58 | 1.31, 15 |
| The mean latency of 3 round trips at the least limit becomes the usual one | 80 | 33 | 300 | 0.69, 50 | 1.74, 84 | 6.21, 244 | 1.27, 67 |
| And half the least limit is added in each round trip | 121 | 29 | 300 | 0.59, 72 | 1.74, 76 | 6.21, 164 | 1.27, 66 |
| And 8 round trips, not 3 | 126 | 66 | 536 | 1.62, 57 | 1.74, 16 | 6.21, 194 | 1.27, 15 |
| 8 round trips without the addition | 234 | 71 | 536 | 0.62, 66 | 1.75, 70 | 6.21, 102 | 1.27, 48 |
| The addition alone | 1,674 | 1,133 | 40,688 | 3.03, 52 | 1.74, 16 | 6.21, 47 | 1.27, 15 |
| **8 round trips by their mean limit, 0.4 added, once in 5 s** | 163 | 68 | 536 | 0.67, 50 | 1.74, 15 | 6.21, 66 | 1.27, 15 |

The first row ran with a higher rate of other reads, which lengthens its bursts.

- **The danger is a ratchet.** A window that other windows have starved takes their queue for the usual latency, and then starves them. The addition makes windows converge, and the interval bounds the rest.
- **The price** is the other jobs' tail in a burst on noisy hosts, which about doubles: 41 to 119 ms for 32 relays at 20% steal time.
- A window that is above its least limit and still too small is not starved. For that, a backlog that grows for more than 300 ms raises the allowed delay (`backlog.go`). It changed no cell above.

| Not built | Reason |
|---|---|
| The member reports its queue's delay | The queue of a burst is in its link, which it does not see |
| Only the heaviest directory is paced | A job with thousands of ranks has the same key structure as thousands of jobs |
| A least rate in place of a least limit | The rates of all relays must stay below the members' capacity, which is unknown |

`TestLoadThatStartsOnASlowNetworkIsNotQueued` has the real brokers. Its median read took over 1.3 s before, and takes 18 and 31 ms.
On 13 machines, the relays' mean wait in the queue then was 11 to 35 ms, and 79 and 225 ms on hosts with 35 and 50% steal time.

## Windows of leaves

Leaves below a relay had no fetch window, so a job's start put all its reads into the relay's sockets, ahead of other jobs' requests. Leaves then moved between relays.
These runs have two relays with 20 leaves each on 16 shared cores: `exchange --scale dense --brokers 104 --sessions 25000 --ranks 55000 --exchange-placement relay --exchange-mode fence --commit-rate 4000 --read-rate 40000`.

| Leaves | Other jobs' handoff p99, ms |
|---|---|
| No window | 82, 315 |
| No window, and a relay resumes at most 2,048 queued keys in a batch ("fetch: bound the queued reads that one batch resumes") | 120 |
| A window of at least 96 keys, with the earlier rules | 17, 21, 21, 24, 128 |
| The relay's leaves divide 10,000 keys, with the rules above | 66, 127, 241, 178 |
| **And a leaf reports starvation only after 2 s** | 30, 29 |
| That with the bound of 2,048 keys | 34, 37 |
| That with 3,000 keys in place of 10,000 | 26, 37; with the bound 25 and 1,769, which was not traced |

Exchanges took 0.7 to 1.4 s in most runs of all rows. In `BenchmarkExchange/leaves`, the third row cut the p99 from 122 to 38 ms, and the reads took 1.32 s in place of 1.16.

- Wrong guess: that the relay's long batches were those in which it resumed queued reads that had become hits.
- With 96 keys on each of only three busy leaves, each window's growth waited for the relay's, and the median of the test above was 490 ms.
- A leaf's latency in a burst includes the wait in the relay's queue, which it must not take for the usual one.
