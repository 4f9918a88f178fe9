# What is left of the handoff at full scale

## Problem

With the new flow control, `jobs` at `full` had a handoff p50 of 26 ms and a p99 of 90, against goals of 19 and 40. It was not known how much of that a store can remove.

## The hosts' share

[test/scale/hops](../test/scale/hops/main.go) follows the path of a handoff with processes that only forward: a local hop, a relay's machine, a member, a majority of the other members, and then a local hop,
another relay's machine and a member. It has no TLS, disk, queue or tree. It ran beside the store, on the same 69 machines, at 640 handoffs a second.

| Cluster | Store's load | Store, p50 / p99 in ms | Forwarding only |
|---|---|---|---|
| First | Idle | 25 / 64 | 26 / 81 |
| Second | Peak, 3M keys, 150 s, all variants below | 37 / 157 | 34 / 140 |

It is not a lower bound. It draws its machines at random, whereas the store leaves slow ones, and Go's `net/rpc` takes more wakeups than the store's loop.
But it shows that **these hosts miss the goal without any store.** [scale-0.4.0.md](scale-0.4.0.md#the-releases-figures) has the same comparison for the final runs.

## Five designs within one run

Commit 68064e7 selects a design by one byte of a shared file. Each ran five times for 5 s, in rotation, at peak. The machines' median steal time was 19%.
The figures are the medians of those intervals, and their ranges.

| Design | Handoff p50 | p99 |
|---|---|---|
| Unchanged | 34 (34 to 44) | 143 (92 to 225) |
| A relay writes to the leader twice as often | 38 (34 to 40) | 143 (100 to 217) |
| Commits go through the relay's follower | 40 (34 to 44) | 160 (129 to 209) |
| Four times the least send windows | 34 (31 to 42) | 125 (109 to 193) |
| A leaf sends each token read to two relays at once | 34 (32 to 42) | 135 (100 to 184) |
| Commits and token reads are hedged without a budget | 36 (29 to 42) | 143 (104 to 209) |

**None was kept.** The p99 of an interval follows the generators' own lateness (8 to 50 ms), whatever the design: a client cannot leave its machine.
The larger windows are the only candidate. Their gain is within the drift, and they cost other jobs in an exchange, as below.

Not built: answering a token read from a write that the same relay has just seen committed. In the spread topology both ends share a relay once in 64 times. Within a rack it would save one
round trip of a LAN, and it needs the policy's version in each commit's reply, or it could outlive a revoked grant.

## BBR stalls the log

On quiet machines, about one second in ten had a p99 above 100 ms. The leader's histograms showed each follower acknowledging 128 to 256 ms late about every 10 s, at different times.
`ss` on the members showed why: BBR cuts a connection's window from about 45 packets to 4 for 200 ms, to measure the round trip. At a round trip of 3 to 5 ms that carries about the log's 19 MB/s at best.
[Earlier comparisons](packet-rate.md) with CUBIC had intervals of seconds, or an eighth of the rate.

Members now select Reno for the connections that they dial, if the system's default is BBR (14b52bc). Any user may select it, unlike CUBIC.
Intervals of 10 s in which a follower with children had an acknowledgment p99 above 32 ms: 51 of 90 before, and 30 and 34 of 87 afterwards.
**That is weak evidence,** since the clusters differed. Stalls of 64 to 128 ms remain in a fifth of the intervals, and were not traced.

Reno could suffer from loss and from capped links, so those slowdowns were repeated on 20 machines. Handoff p99 before, at the onset and afterwards: a capped follower 35, 233, 32; a capped leader 47, 209, 44;
loss at a follower 48, 54, 50; loss at the leader 44, 46, 24. The onsets of the caps were higher than with BBR, at 46 and 143, in one run each.

## The exchange

Seven exchanges on the second cluster, in rotation. The first two, of 8.1 and 8.7 s, are left out, since caches and heaps were still growing.

| Design | Exchange, s | The leader's output while ranks publish, MB/s | Other jobs' p50 in the first second, ms |
|---|---|---|---|
| Unchanged | 6.5 | 205 to 225 | 58 |
| Four times the least send windows | 5.6, 5.9 | 265 | 100, 100 |
| A relay sends a wide reply every 10 ms at most | 5.6, 6.3 | 190 to 230 | 46, 76 |

- Publishing is bounded by the leader's link and by the apply stage, which rose from 2 to between 8 and 15 ms on 8 vCPUs. Larger windows shorten it from 2.3 to 1.8 s, and other jobs wait behind them.
- The followers sent their 800 MB in about 2 s, at up to 430 MB/s each. One of the four had no children, because of its steal time.
- The exchange then waits for its slowest machine. On the first cluster, where one had 70% steal time, the followers' output was back to normal up to 7 s before an exchange ended.
- Other jobs' p99 was 2 to 10 times the generators' lateness in each second, under every design. One machine stands in for 63 nodes, and starts 3,125 ranks at once.

**Addresses in the barrier's release** were rejected by calculation. The store does not know which keys the ranks will read. All 200,000 addresses are 58 MB for each relay, against the 12.8 MB that it now fetches.

## Mistakes

- The first cluster gave no figure at peak: the script's start time passed before the generators had connected.
- A builder's new allocator crashed three members in `noisy` on 20 machines, before it was merged ([build-cost.md](build-cost.md)).
- Four seeds of `test/faults` failed once on the merged code, with calls that returned 2 to 3.4 s after their deadlines. They ran in one process, under the race detector, beside two other test packages.
  The greatest overrun of a run followed the host's steal time: 0.3 to 0.5 s at up to 31 s of steal time, before and after the restructuring, and 0.8 and 1.7 s at about 100 s.
  The failed run's steal time was not recorded, and the earlier code had no run with that much. The test is unchanged.
