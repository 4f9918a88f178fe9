# Watches

## Problem
A watcher must get each change at once, with its value, and only if it is affected, on a tree of 4,000 brokers. It must
survive every failover and any stall, without a server buffering for it. Members keep about 10 s of history.

## Options
These were decided by counterexample; only the last was built.

| Option | Why not |
|---|---|
| Wake on the announcements' fingerprints, and read again | Announcements are 20 ms apart, and a fingerprint of a key says nothing about a watched prefix |
| A subscription that streams changes down each link | It needs flow control, cancellation, a resume protocol, and progress notices that stay in order with changes |
| A long poll, merged by (target, version) | Watchers of one target have different versions, so little merges |
| A long poll, merged by target in a feed of differences between snapshots | A difference from version 10 to 20 omits a key that lived from 12 to 18, so it is wrong for a watcher at 15. On a busy target, watchers never line up with the feed |
| A long poll, merged by target in a feed of *touched* keys | Chosen |

A feed is valid from any version that it covers. A member's comparison of two trees is valid from one version only, and
is marked so: a broker that receives one restarts its feed. Flow control, resumption and progress need no code, because the
watcher's version is in each request and there is one kind of reply. The price is that a change which arrives while a
hop's next request is on its way waits up to one round trip at that hop.

A watcher outside the history needs its old key set to learn of deletions. Only the client can have that, so `Watch` keeps
the keys and their versions. `WatchAfter` never had them, and gets one batch that is marked as the whole state.

## Wrong guesses
- A feed that closes with its last request never serves anyone on a busy store: the member's head moves on before the
  watcher returns, so every request becomes a comparison. Feeds therefore linger for 5 s.
- A watcher that was idle for 20 s has a version outside the history, although its feed knows that nothing changed. The
  later pages of a large batch would expire at once. The reply now names the version to compare from.
- The first test of an expired version restarted the members, on the guess that a restart drops the history. That was
  never checked, and replay can refill it. The test now waits until a watch from that version gets a reset.

## Does the simulation notice a mistake?
Schedules of the default 200 that failed, with each mistake put in for one run:

| Mistake | Failed |
|---|---|
| A broker stores a comparison as a step of its feed | 4 |
| A member omits a key that is absent before and after an update of several versions | 1 |
| A member ignores prefix deletions | over 180 |

## Measurements
`rootcast-bench run --workload watch --scale small --duration 16s`, on 32 cores that other jobs loaded (load average 30 to
100), so each cell is noisy, and the tails most of all. Milliseconds, without and then with 100,000 idle watches.

| Run | Handoff p50 | Watch p50 | Handoff p99 | Watch p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|---|---|
| 1 | 5.1, 7.6 | 4.7, 6.7 | 16.8, 23.2 | 15.6, 18.0 | 4.2, 6.0 | 14.7, 18.0 |
| 2, with profiling | 2.6, 2.8 | 2.3, 2.5 | 4.3, 13.9 | 7.2, 11.7 | 2.2, 2.4 | 6.1, 10.4 |
| 3 | 4.7, 5.2 | 4.1, 4.7 | 18.3, 15.6 | 13.4, 14.2 | 4.0, 4.4 | 18.2, 12.9 |
| 4 | 2.9, 7.6 | 2.5, 7.1 | 7.6, 117 | 7.1, 125 | 2.5, 6.4 | 7.7, 110 |

- The median delivery is below the median handoff in every run: it saves the read's round trips.
- The idle watches took 7 to 10 MiB in each of 8 brokers. Matching keys against them took 0.045 cores of a member, at 1,100 commits/s.
- The goal that they add under 10% to commit latency is not shown: the median rose by 45%, 7%, 13% and 155%. The halves of a
  run also differ in the machine's other load, and in run 4 the generator itself was 57 ms late at p99. It needs an idle machine.
- Delivery p99 was within 1.1 times handoff p99 in seven of the eight halves, and 1.7 times in one.

## Not done
- Each shard of a member matches every written key, with one map lookup for each distinct prefix length. At 100,000 keys/s
  that extrapolates to more than a core a member. One table for all shards would divide it by their count.
- A shard with any watch is woken for every update.
- When a parent fails, an idle feed's version is usually outside the new parent's history, so its watchers read their targets again.
- A start from a version inside a member's update takes a snapshot pin, which competes with snapshot handles for 15 s.
