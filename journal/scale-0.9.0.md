# Runs on many machines for 0.9.0

## Questions

One machine cannot answer these.

1. **Do the direct log writes and the checkpoint runs keep every acknowledged write through a power loss** of the leader, a follower and all members, under load?
   A killed process keeps its page cache. Three members and four brokers' machines suffice. Two more members on the same cluster size the next run:
   what one machine's share of the target costs over a real network, and which rate five members' links carry.
2. **Can members of 8 cores serve the target's rates to 112 relays over these links, and are five or three better?** A fault in the scripts ended the first cluster's runs before this one.
   Eight machines with 14 relays each, loaded directly, suffice. After the fixes that it caused, the same cluster must show whether they hold on a real network, before the large run depends on them.
3. **Does `exascale` hold on 12,000 broker processes and a million connections,** with `jobs`, a start of 1M ranks, the leader's death, a power loss and a restart of all brokers?
   It needs about 600 busy cores: 110 machines for the brokers and five for the members.
4. **Do the fixes of the third run's collapse work on saturated links with many peers?** On loopback, CPU overload only saturated the store. A rate limit there cut commits to a tenth,
   but caused no storm of refusals, and this kernel has no queue that shares a link by flow. Three members and 28 machines of 4 cores should reproduce it, with the old and the new nodes in turn.
   They did not, so a second such cluster caps the members' links, and has a connection for each session.
5. **Where does the time of a start of 1M ranks and of `exascale` go on 12,100 brokers, and do the fixes of the collapse hold there?** The third run only inferred its causes, and the fourth was too small to collapse.
   One machine has neither the members' links nor the 600 cores. The layout is the third run's, with [samplers](../test/scale/sample) on every machine.
6. **Do the changes that the fifth run caused work on these links,** early enough to correct them, and what are the release's figures? They were measured on loopback and in simulation only, and concern 110 relays with 109 leaves each.

All machines are virtual and on shared hosts, with 8 vCPUs and 32 GiB unless stated. Pairs are handoff p50 / p99 in milliseconds, and each figure is from one run.
A machine's byte counters count its traffic twice, inside and outside its tunnel, so they are halved here.

## 1. Power loss

Nine machines for 11 minutes: 13 core-hours. The nodes are those of "test: wait for a killed node's exit with a pidfd". A power loss kills the member without closing its
connections and drops its unsynced writes. The witness was deleted before each restart. Before each loss, an unsynced file was written beside the data, and it was lost every time.

| Load on three members | Losses | Commits of `durability` | Its longest | `jobs` |
|---|---|---|---|---|
| 20,000 commits/s for 150 s; 16 to 18 checkpoints a member | 2 of the leader, 1 of a follower, 6 of all | 148,580, none lost | 4.7 s | 19.9M answers, no violation or failure |
| 10,000 commits/s for 75 s, with disks capped at 30 MiB/s | 3 of all | 44,268, none lost | 13.6 s | 5.1M answers, the same |

Seven of the 30 losses of a member left an unfinished checkpoint. The members ended both runs with one root hash.

**This does not test `O_DSYNC`.** The machines' power loss keeps every direct write, and tears no block. It tests the frames that pass through the page cache, the checkpoints' files and the recovery.
Any sync also saves all creations and renames. Only the storage package's crash tests cover those cases.

### One machine's share

Five members, and four machines with one relay, 109 leaves, 9,100 connections and a generator each, at a 110th of the target's rates. Their steal time was 1, 24, 25 and 57%.

- **A machine needs 5.4 cores:** 2.3 to 3.0 for the leaves, 0.3 to 0.7 for the relay, 1.7 for the generator, and the rest for its tunnel. It used 4 GiB. So the target needs 110 such machines, and no fewer.
- **The relays' read window was the latency.** `jobs` had 297 / 8,454, and 76,940 failures, nearly all on the machine with 57%. Reads that waited for the window waited 350 to 1,830 ms on average, and then 9 to 96 ms for a member, which used under one core.
- **A fence of only 36,400 ranks took 17 s** beside that load. The ranks run at idle priority, and the last made its first call after 7.8 s.
- **Mistake:** the script restarted brokers before the killed ones had closed their sockets. Some exited, and the remaining runs waited for them for 200 s.

## 2. The members' capacity

Thirteen machines for 7 minutes: 13 core-hours. The nodes are those of "config: select parents by name". 112 brokers attached directly to the members, and pipelined generators ran 1M sessions on them.
**Mistake:** all were meant to be relays, but the tree filled nine of them with the declared children, so 103 were leaves. Those send more packets and have smaller caches.

| Members, keys | Offered commits and reads a second | Completed | Handoff | Failed calls | Members' apply stage, ms | Leader's cores | Its output, MB/s |
|---|---|---|---|---|---|---|---|
| 5, 10M | 400, none | All | 12 / 33 | 0 | | | |
| | 40,000, 2M | All | 34 / 176 | 0 | 3 to 28 | 2.6 | 118 |
| | 80,000, 4M | All | 66 / 261 | 0 | 12 to 90 | 3.8 | 240 |
| | 160,000, none | 126,000 | 375 / failed | 0.55M | 40 to 249 | 3.7 | 207 |
| | 160,000, 8M | 123,000, 4.9M | 537 / failed | 5.2M | 36 to 143 | 4.5 | 260 |
| 3, 2M | 80,000, 4M | All | 48 / 257 | 578, in the warm-up | 7 to 20 | 3.7 | 207 |
| | 160,000, none | All | 84 / 938 | 9,823, in the first 8 s | 30 to 40 | 4.2 | 235 |
| | 160,000, 8M | 140,000, 4.5M | 725 / failed | 7.3M | 64 to 168 | 4.9 | 346 |

No answer was wrong. Two of the five members had 25 to 60% steal time, and the other three 1 to 16%.

- **Wrong guess: that the links cap the rate at 200 MB/s.** The leader sent 346.
- **The apply stage grows first.** Building the tree was half of the leader's profile at 160,000 commits/s, and the tunnel took 1.3 to 2 more cores.
- **An overloaded leader handed over,** in three of the four runs at 160,000, from the quietest machine to a noisier one. Twice it was the leader again 5 s later.
- **A fence of 1M ranks filled the leader's commit backlog.** It took 16.2 s, and a second one about 9 s. During the first, 4,600 calls of other jobs failed as overloaded.

### After the fixes

Thirteen machines for 5 minutes: 9 core-hours. The nodes are those of "flow: keep a leaf from adopting the delay of its relay's queue", with [the windows' changes](window-jitter.md), a window for merged commits and faster builds of the tree.
Three other things changed too, so the gain is not the fixes' alone: the members were the five machines with the least steal time, all 112 brokers were relays, and the store had 3M keys.

| Load | Completed | Handoff | Failed calls | Members' apply stage, ms | Leader's cores | Its output, MB/s |
|---|---|---|---|---|---|---|
| 80,000, 4M | All | 23 / 82 | 0 | 2 to 7 | 2.8 | 157 |
| 120,000, 6M | All | 39 / 146 | 0 | 4 to 13 | 3.5 | 236 |
| 160,000, 8M | 144,000, 5.8M | 55 / 1,319 | 4.8M | 5 to 18 | 3.6 | 291 |

- **At the target the generators failed, not the members.** Their lateness p99 was 26 s, on machines with up to 55% steal time.
- **The fence of 1M ranks** completed after 8.1 and 5.1 s, and its reads ended after 15.9 and 10.9 s. No call failed, and other jobs had 24 / 121.
- **The share, on eight machines,** had 46 / 2,507 and no failure, or 37 / 279 without the two noisiest. Queued reads waited 11 to 35 ms in a relay, and 79 and 225 ms on those two. A fence of its 72,800 ranks took 1.8 s.
- A machine with half of its cores stolen cannot run its share, so the large run must select its machines.

## 3. 12,100 brokers

132 machines were started, and probed for 5 s with a small local benchmark. Their steal time had the quartiles 5, 15 and 32%. The members were the best five of the first 20, and the worst 17 were released.
The other 110 each ran a relay, 109 leaves and a generator. The cluster was held for 20 minutes: 305 core-hours. The nodes are those of "docs: state the cost and the accuracy of top".
In the *spread* tree a machine's leaves are under all relays, and *by rack* they are under its own. The *quiet* machines of a run are the three quarters with the least steal time.

`jobs` ran for 15 s after 5 s of warm-up, on 1M sessions with a connection each. Load is a share of the target. No run had a violation.

| Members, keys, tree | Load | Commits and reads a second | Handoff | Quiet machines | `hops` | Lateness p99 | Failed calls |
|---|---|---|---|---|---|---|---|
| 5, 30M, spread | Idle | 420, 190 | 23 / 84 | 21 / 59 | 18 / 70 | 8 | 0 |
| | 25% | 41,000, 2.0M | 50 / 516 | 45 / 239 | 50 / 283 | 90 | 0 |
| | 50% | 80,000, 4.0M | 95 / 1,737 | 86 / 406 | 66 / 282 | 1,130 | 0 |
| | 75% | 121,000, 6.1M | 226 / 4,162 | 189 / 2,638 | 80 / 323 | 6,816 | 105,862 |
| | 100% | **48,000,** 4.6M | Failed | Failed | 104 / 2,730 | 10,748 | 7.2M |
| 5, 30M, by rack | 100% | **55,000,** 6.8M | 9,110 / failed | 9,437 / failed | 43 / 198 | 10,813 | 2.9M |
| | 50% for 60 s, with the leader's death | 79,000, 4.0M | 49 / 1,237 | 42 / 485 | 34 / 212 | 207 | 26 |
| 3, 2M, by rack | 75% | **8,000,** 5.9M | Failed | Failed | | 10,420 | 2.3M |
| | 100% | **93,000,** 2.9M | 4,227 / failed | 3,834 / failed | | 11,600 | 12.9M |
| | 25% for 65 s, with a power loss | 39,000, 2.0M | 5,571 / failed | 5,833 / failed | | 1,835 | 66,418 |

The median broker's machine had 15 to 24% steal time under load, and the worst about 60%. The probe predicted little: machines changed between quiet and noisy within minutes.

### The collapse

Overload did not saturate the store. It nearly stopped its commits, while the apply stage fell to 1 to 5 ms. In the first 8 s of the spread run at 100%, the leader still made about 155,000 commits a second in 15 to 34 ms. Then:

1. **The leader handed over,** because "another member answers sooner". That happened 14 times on this cluster. In the run by rack the successor was 145,000 versions behind, and the leader refused all commits for over 5 s while it had nothing uncommitted.
   Twice a handover expired, and the next began at once.
2. **Refused commits came back without backpressure.** An error frees its part of a relay's window at once. The leader refused up to 530,000 commits a second, as handing over or as overloaded.
3. **Replication fell to 2 or 3 MB/s for each follower,** with 16 MiB in flight, and took 5 to 11 s. That is about one peer's share of a saturated tunnel, and `hops` had a p99 of 2.7 s in one such run. The sockets were not sampled, so this step is an inference.
4. **Leaves left their slow relays for the members,** which had up to 850 children in place of about 30.

The second cluster had shown the handovers. Its brokers had no children to retry and to move, so it only saturated.

### Faults

| Fault | Result |
|---|---|
| The leader is cut off and loses power, at 50% | Of 220 writers, the longest commit of a machine took 0.58 s at the median, and 3.1 s at most. All 287,676 commits were present. Handoff p50 was 258 and 100 in two seconds, and then 52. 26 calls timed out, none on a quiet machine. The member had recovered 19 s after its restart. Its data was on a disk that keeps unsynced writes |
| All three members lose power within 2 s, at 25% | All 149,052 commits were present, with the [new log writer](log-write-thread.md). Two members had an unfinished checkpoint. There was a leader 6.5 s after the restart, **but the longest commits took 32 s:** the backlog started the collapse above, with two expired handovers |
| All 12,100 brokers are killed and restarted within 0.7 s, at 12,000 commits/s | The longest commit of a machine took 1.0 to 2.3 s, and 1.4 s at the median. None failed |

### Job starts

1,000,010 ranks with a connection each, beside 10,000 commits and 100,000 reads a second. No call failed.

| Mode, tree | Barrier complete, s | All reads done, s | Other jobs | `hops` |
|---|---|---|---|---|
| Fence, spread | 16.8, with a handover; 8.8 | 34.2; 17.3 | 65 / 864 | 35 / 243 |
| Fence, by rack | 7.8; 9.7 | 18.7; 21.9 | 47 / 522 | 24 / 153 |
| Put, spread | 6.9 | 18.0 | 122 / 934 | 35 / 218 |
| Allgather of 47,960 ranks, spread | | 30.2 | 99 / 545 | 58 / 454 |

- The ranks run at idle priority, and the slowest machine's last one made its first call after 3 to 5 s. One ordinary machine finished its reads after 12.9 to 15.7 s in the three fences without a handover.
- Besides 16 peers for each rank, one rank on each broker reads an address of every broker. Those are 144M of the 160M keys.
- In the allgather each machine received 109 copies of 12 MB. That of 1M ranks would be 28 GB for each machine, and was not run.

### Other findings

- `status --brokers` took 0.32 to 0.46 s without load and 1.8 to 3.0 s at 50%, and found all brokers. `top` took 1.85 to 1.91 s, but about 280 brokers did not answer it in time, with or without load.
- The load of 30M keys took about 75 s. One member fell behind at its start, and needed three checkpoints in turn, until a minute after the load. The idle run overlaps the last of them.
- The members' first start was seconds apart, and two of them discarded their bootstrap and recovered from the others.

## 4. The fixes of the collapse

*Old* is the third run's nodes. *New* is "broker: keep an overloaded store at its capacity", with [the changes of the handover and of the windows](overload.md). Each had one run on each of two clusters of 31 machines,
for 12 core-hours each. No machine was selected. There were three members, and 28 machines of 4 vCPUs with a relay each. No answer was wrong.

| Cluster | Offered | Old | New |
|---|---|---|---|
| Members of 8 vCPUs; 224 leaves; pipelined generators | 180,000 commits and 4M reads a second | 144,000 and 2.9M; 2 handovers | 176,000 and 3.7M; 1 handover |
| | A power loss of all members at 60,000, with a restart after 4 s | Longest commit 10.8 s; no failure | 10.8 s; no failure |
| | A fence of 1M ranks: complete, and all read | 7.8 and 18.4 s | 5.3 and 15.2 s |
| Members of 4 vCPUs on links of 400 Mbit/s; 756 leaves; 224,000 connections | 70,000 and 1M | **21,000** and 0.6M; up to 63,000 refusals a second | **42,000** and 0.6M; up to 3,000 |
| | A power loss of all members at 22,000, with a restart after 6 s | Longest commit 18.6 s; 76 failures | Not comparable: it fell into the generators' setup |

All 138,156 commits of `durability` were present after those four power losses.

**The old nodes did not collapse as they had with 12,100 brokers,** so these runs do not show that the collapse is gone. On the capped links they showed the refusals and half of the throughput, and the new nodes showed neither.
The first cluster's old run was its first, and one member had 42% steal time in that fence.

## 5. The fixes on 12,100 brokers

126 machines were started and 115 kept, for 16 minutes: 253 core-hours. The nodes are those of "server: copy every commit that waits for a reservation", with five members and 30M keys.
[where-the-time-goes-0.9.0.md](where-the-time-goes-0.9.0.md) has the job starts and the analysis. No run had a violation.

| Load | Third run | This run |
|---|---|---|
| The target, by rack | 55,000 commits and 6.8M reads a second; 2.9M failed calls | 151,000 and 7.9M; 148,617 |
| 75%, spread | 121,000 and 6.1M; 105,862 | 106,000 and 5.7M; 235,701, with a handover and 40% steal time on two members |
| Handovers on the cluster | 14, of which two expired | 5, none of which expired |
| A power loss of all members | Three members, 2M keys, 25%: a leader 6.5 s after the restart, and commits 20 s later | Five members, 35M keys, 50%: a leader after 16 s, and more than the offered rate 4 s later |

**The collapse is gone.** After the power loss, the backlog lasted 12 s more. A machine's longest commit took 21 s at the median and 34 s at most, and no acknowledged commit was missing. That disk keeps unsynced writes.
A member needed 4 to 8 s for its checkpoint, and then 5 to 8 s for the log. The first two that served had 700 children each for some seconds.

**Mistakes**

- The first power loss fell into the generators' setup again, since it was timed from their start. The script now waits for the load.
- `hops` did not run: the members had given up on the other machines, which reached that step over 10 s later.

## 6. The first changes, beside the old nodes

121 machines for 10 minutes: 164 core-hours. *New* is "upstream: spread the moves of a slow follower's children over 2 s", with 8M keys, and *old* is the fifth run's nodes, with 1M. The tree is by rack.
A fixed loop took these machines 1.3 times as long as the fifth run's. Start times are seconds, for the median leaf.

| | New | Old |
|---|---|---|
| Released | 10.0, 8.5, 9.2 | 11.5, 8.1 |
| All read | 15.9, 14.5, 14.2 | 16.4, 12.2 |
| The same with a fingerprint collision, which was searched for | 14.7 | |
| Other jobs meanwhile | 44 / 381 | 83 / 627 |
| The target: commits and reads a second | 99,000 and **4.1M;** 9.1M failed calls | 96,000 and 7.4M; 1.2M |

- **The collision no longer mattered, but the fence was no faster.** The leader's new admission limit held it at 140,000 ranks a second, with 2.8 cores idle.
- **Removing the cap on replication made overload worse.** For 16 s the leader made 150,000 to 158,000 commits a second, against the old one's 100,000. The followers, which also served the reads, then applied 0.35 to 0.57 s late.
  Reads with tokens waited for them, and timed out in the brokers' windows. Then the leader handed over to such a follower, and commits fell to 50,000 a second.
- **Mistake:** the old nodes were not in the plan, and were copied once the new ones seemed slow. A comparison with the fifth run would have blamed the code for these machines.

## 7. The release

130 machines were started and 117 kept, for 21 minutes: 327 core-hours. The nodes are those of "flow: bound the age at which a reply leaves the window", in turn with the fifth run's.
[where-the-time-goes-0.9.0.md](where-the-time-goes-0.9.0.md#the-release) has the starts and the load, and [docs/scale.md](../docs/scale.md#faults) the faults. No run had a violation.

- **The reads no longer collapsed at the target,** with the bound on the followers' apply backlog: 156,000 commits and 7.8M reads a second. These machines were as fast as the fifth run's, so the sixth run's overload was deeper.
- **The new nodes failed twice as many calls as the old ones there,** in a run of 25 s against 15, but on 15 machines against 107. The quiet machines had 433 failures against 315,873.
- **No rate ran for 60 s without a failure.** At half of the target one machine had them all, with 51% steal time.
- Of the 2,273 failed calls in the run with the leader's partition, all were in the warm-up, on one machine with 61%.
- **Mistake:** the members were restarted 23 s after the power loss in place of 2, because that step first copied changed files. The load then ended within 6 s of the election, so this run does not show the end of the backlog.
- Each start followed a restart of all brokers, so 90 to 330 leaves were still children of members, with either build. They had returned 40 s later.
- Two machines were kept for a run with learners, for which no time remained.

## Open

The nine clusters took 1,108 core-hours.

1. The target on members of 16 cores or with learners, and with clients on machines that keep their CPUs.
2. A start of 1M ranks takes 4 to 6 times its limit. [where-the-time-goes-0.9.0.md](where-the-time-goes-0.9.0.md#what-stands-in-the-way) lists the causes.
3. Handovers for latency fell into each build's slowest fence. Whether staying would have been faster was not measured.
4. Runs of 60 s say nothing about slow changes.
