# Where the time went in 0.9.0, on 12,100 brokers

The main job is the start of 1M ranks with `Fence`, and `jobs` at the `exascale` rates. [scale-0.9.0.md](scale-0.9.0.md) has the runs' history and faults.

**The size is full except for the keys:** 12,100 broker processes and 1M connections, but 30M keys of 200M, since the largest machine had 8 vCPUs and 32 GiB.
Five such machines were members. Each of 110 others ran a relay, 109 leaves and their clients. They share hosts, and their network is a tunnel that uses their own CPUs.

## Method

- The generator records when each leaf's 83 ranks finished each step. A leaf stands for one node of a real cluster, so *half, 90% and last* count the 11,990 leaves.
- [sample](../test/scale/sample) reads each machine's `/proc/stat`, link and disk counters, and every thread's `schedstat` four times a second, and the nodes' metrics and sockets once or twice. It costs 0.5% of a machine.
- [shares.py](../test/scale/shares.py) turns those into the shares below. *Network* is the busy time outside the sampled processes, which is mostly the tunnel. A node's own system calls count as its computing.
  `/proc/stat` counts ticks and `schedstat` nanoseconds, so that difference is wrong by a few points, and by about ten at 50% steal time.
- [links](../test/scale/links) sends a job start's bytes over plain TCP between the same machines.

## The limit

| Term | Count | Least time |
|---|---|---|
| The addresses reach the leader | 300 MB, which took `links` 1.0 s. Replication can overlap it | 1.0 s |
| The ranks' peers leave the members | 16M keys of 270 B, which relays hardly share. 650 MB/s was the most that any member sent in a second, and there are five | 1.3 s |
| **A start** | | **2.3 s** |
| The same if the leader sends all four copies, and only followers serve reads | 1.3 GB from one link, and then 4.3 GB from four | 3.6 s |
| **Commits of `jobs`** | Four copies of 420 B through the leader's 650 MB/s | **390,000 a second** |
| **A handoff** | By rack, three round trips of 2 ms and a sync | **6.5 ms** |

On the release's cluster, `links` needed 0.9 s for the upload, 2.3 s for the leader's four copies, and 1.7 s for the 4.3 GB from four members. On the earlier one the last took 4.5 s, since the slowest member sets that time.

## The release

*New* is "flow: bound the age at which a reply leaves the window", and *old* is the next section's nodes. They ran in this order on one cluster, by rack, with ranks at idle priority. Each start had a new store, of 2M keys but for the last one's 30M.
Cells are the seconds until half of the leaves, 90% and all had finished. No call failed, and each deletion took 0.01 to 0.02 s.

| Nodes | First calls | Fence complete | Released | Peers read | Wide read | Times the limit, at 90% | A rank's fence p50, p99, s | Its read | Other jobs' handoff, ms |
|---|---|---|---|---|---|---|---|---|---|
| Old | 0.8, 1.7, 4.0 | 6.0, 6.2, 7.4 | 6.1, 6.2, 10.5 | 10.2, 11.7, 18.2 | 11.4, 13.6, 25.5 | 5.9 | 6.1, 6.8 | 2.6, 7.4 | 34, 565 |
| **New** | 0.3, 0.6, 2.1 | 4.8, 4.9, 5.4 | 4.8, 4.9, 5.5 | 7.8, 9.1, 14.1 | **8.4, 10.7, 15.6** | 4.6 | 4.8, 5.2 | 1.8, 5.4 | 40, 418 |
| Old | 0.1, 0.4, 2.5 | 4.7, 4.8, 5.3 | 4.7, 4.9, 5.3 | 8.2, 9.8, 17.4 | 9.4, 11.6, 22.2 | 5.0 | 4.7, 5.1 | 1.7, 6.2 | 22, 619 |
| **New** | 0.6, 1.0, 3.5 | 5.0, 5.1, 6.3 | 5.0, 5.1, 6.3 | 7.7, 9.1, 14.7 | **8.1, 9.7, 15.6** | 4.2 | 5.0, 5.5 | 1.7, 5.0 | 35, 363 |
| Old, with two handovers | 0.4, 0.7, 1.5 | 12.7, 12.8, 13.3 | 12.8, 12.9, 13.3 | 16.2, 17.4, 22.0 | 17.1, 18.6, 23.9 | 8.1 | 12.8, 13.1 | 1.8, 5.4 | 57, 371 |
| **New,** with one | 0.2, 0.5, 4.5 | 8.5, 8.7, 9.3 | 8.6, 8.7, 9.4 | 11.9, 13.4, 27.0 | **12.0, 14.1, 28.4** | 6.1 | 8.6, 9.0 | 2.2, 6.7 | 31, 492 |

Each new start reached 90% sooner than the old one before it, by 1.9 to 4.5 s. The best fence is no faster than the old best, and the hosts' noise is as large as these gains.

| `jobs` | Commits, reads a second | Handoff p50, p99, ms | Commit | Read | Failed calls, with the warm-up | Machines with any |
|---|---|---|---|---|---|---|
| New, 50% of the target, 60 s | 80,000, 4.0M | 45, 786 | 31, 684 | 4.2, 373 | 2,222 | 1 |
| New, 75%, 60 s | 120,000, 6.0M | 70, 3,015 | 41, 2,294 | 9.2, 8,651 | 445,442 | 6 |
| **New, 100%, 25 s** | **156,000, 7.8M** | 408, 8,126 | 226, 7,209 | 23, failed | 1,210,666 | 15 |
| Old, 100%, 15 s, 2M keys | 135,000, 7.8M | 999, failed | 651, failed | 35, 9,568 | 592,030 | 107 |

That is 40% of the limit for commits. At 100%, the machines' own handoff p50 was 311 ms on the median one, 1,753 at 90% and 4,489 on the last.

Percent of the machines' CPU time, in the first new start and at 100%. On members, the clients' share is that of `hops`.

| Phase | Machines | Store | Clients | Network | Disk | Steal | Idle | Store's threads in a run queue | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| Until 90% were released | Leader | 37 | 3 | 21 | 1 | 7 | 30 | 2.5 | 276 |
| | Followers | 30 | 3 | 16 | 1 | 11 | 38 | 1.6 | 47 |
| | Brokers | 11 | 8 | 2 | 0 | 14 | 67 | 2.2 | 1 |
| Until 90% had read | Leader | 17 | 3 | 18 | 2 | 5 | 54 | 0.6 | 44 |
| | Followers | 21 | 3 | 17 | 1 | 13 | 43 | 1.0 | 193 |
| | Brokers | 25 | 14 | 5 | 0 | 15 | 41 | 4.6 | 9 |
| From the release to their end | The first 99 of those | 36 | 19 | 7 | 0 | 12 | 26 | 5.0 | 10 |
| | The last 11 | 28 | 16 | 0 | 0 | **46** | 12 | 12.7 | 3 |
| `jobs` | Leader | 42 | 3 | 18 | 1 | 7 | 28 | 2.6 | 267 |
| | Followers | 44 | 3 | 17 | 1 | 7 | 27 | 2.7 | 146 |
| | Brokers | 32 | 18 | 10 | 0 | 16 | 23 | 15.8 | 7 |

What the idle machines waited for, as the mean milliseconds of the requests that entered each stage:

| Requests | Leaf's window | Relay's window | From the relay to the reply | In the member |
|---|---|---|---|---|
| Commits until the release | | 822 | 61 | Admission 45, replication 20, apply 12, sync 2 |
| Reads after it | 1,229 | 149 | 40 | |
| Commits of `jobs` at 100% | | 228, for a seventh | 129 | Replication 71, apply 29, sync 2 |

### What stands in the way

1. **The fence takes twice the time of the leader's four copies.** At its peak the leader made 250,000 versions and sent 320 MB/s, where plain TCP sent 550. Its 8 vCPUs were 30% idle, but 2.5 threads waited for one on average.
   A leader with 28% steal time needed 8.6 s. Fewer bytes for each rank, or followers that forward to each other, would lower the limit itself.
2. **The reads are bound by two followers' links, and then by the brokers' machines.** In the first new start two followers sent 500 to 630 MB/s for 2 s, while one sent 130 and the leader almost nothing.
   From then on, 109 leaves and their ranks shared 8 vCPUs, which a real cluster does not do.
3. **The long tail is slower machines.** In the three new starts the last 11 had 46, 47 and 53% steal time, and the others 7 to 12%. Their share of the work is the same, and their ranks cannot be moved.
   At 50 and 75%, every machine with a failed call of `jobs` had over 40%.
4. **At the target the members wait for CPUs,** with 3.5 cores of their own, 1.4 for the tunnel and 2.7 threads in the run queue. Replication takes 71 ms there, against 14 at 75%. Larger members or learners were not measured.
5. **The ranks' priority is a small part.** In the next section's runs, normal priority shortened the first calls by 0.4 to 1.2 s, and the reads by at most 0.3 s.

## Before the changes that this analysis caused

The nodes are those of "server: copy every commit that waits for a reservation". Six starts ran beside 10,000 commits and 100,000 reads a second. Times are seconds from the start.

| Tree, ranks' priority | First calls | Fence complete | Released | Peers read | Wide read | Times the limit, at 90% |
|---|---|---|---|---|---|---|
| By rack, normal | 0.2, 0.4, 0.9 | 5.7, 5.8, 6.3 | 5.8, 5.8, 6.4 | 8.2, 9.3, 13.7 | **8.3, 9.5, 14.3** | 4.2 |
| By rack, idle | 0.6, 1.1, 2.1 | 8.4, 8.5, 8.7 | 8.4, 8.5, 8.7 | 11.0, 12.0, 14.1 | 11.2, 12.4, 14.4 | 5.4 |
| Spread, idle | 0.7, 1.3, 2.3 | 5.5, 5.6, 6.0 | 5.5, 5.6, 6.0 | 8.2, 9.1, 10.4 | 8.4, 9.5, 10.8 | 4.1 |
| By rack, normal, **with a collision** | 0.3, 0.5, 1.8 | 5.6, 5.7, 6.1 | 5.7, 5.7, 6.1 | 11.2, 22.0, 40.4 | 33.2, 45.2, 56.9 | 20 |
| By rack, idle, with it | 0.4, 0.8, 3.1 | 6.8, 6.9, 7.6 | 6.8, 7.0, 7.6 | 11.6, 27.3, 44.0 | 44.4, timed out at 60 | |
| Spread, idle, with it | 1.0, 1.5, 3.1 | 6.1, 6.2, 6.9 | 6.1, 6.3, 7.1 | 13.4, 32.5, 54.6 | 43.1, timed out at 60 | |

The deletion is one call, which took 0.01 s in the first row's run.

| `jobs`, by rack | Commits, reads a second | Handoff p50, p99, ms | Commit | Read | Failed calls, with the warm-up |
|---|---|---|---|---|---|
| 25% of the target, 60 s | 40,000, 2.0M | 27, 245 | 18, 293 | 2.5, 89 | 0 |
| 50%, 15 s | 81,000, 4.0M | 37, 799 | 28, 602 | 4.6, 371 | 0 |
| 75%, 15 s | 119,000, 6.0M | 183, 2,540 | 87, 1,982 | 12, 3,670 | 6,148 |
| 100%, 20 s | 151,000, 7.9M | 401, failed | 264, failed | 24, 6,193 | 148,617 |

Percent of the machines' CPU time, in the first row's start and at 100%:

| Phase | Machines | Store | Clients | Network | Disk | Steal | Idle | Store's threads in a run queue | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| Until 90% were released | Leader | 39 | | 19 | 1 | 1 | 37 | 1.6 | 244 |
| | Followers | 35 | | 14 | 1 | 4 | 45 | 1.2 | 33 |
| | Brokers | 9 | 7 | 4 | 0 | 12 | 69 | 7.6 | 1 |
| Until 90% had read | Leader | 19 | | 16 | 2 | 1 | 61 | 0.3 | 24 |
| | Followers | 28 | | 17 | 1 | 10 | 42 | 0.9 | 290 |
| | Brokers | 29 | 11 | 7 | 0 | 14 | 38 | 7.5 | 27 |
| From the release to their end | The last 11 of those | 29 | 11 | 0 | 0 | **49** | 13 | 20.5 | 7 |
| `jobs` | Leader | 51 | | 20 | 1 | 3 | 24 | 2.3 | 269 |
| | Followers | 45 | | 15 | 1 | 10 | 28 | 2.2 | 145 |
| | Brokers | 32 | 18 | 11 | 0 | 14 | 24 | 14.1 | 7 |

1. **The fence waited for the relays' commit windows.** A merged commit that queued there waited 0.8 s on average, and then 25 ms for the leader. The leader made 170,000 to 240,000 versions a second with no thread saturated; tree builds were 46% of its profile.
2. **The reads waited for the followers' links,** which sent 360 to 650 MB/s each at the peak, while the leader's carried no reads. A read that queued waited 1.2 s in its leaf's window, and a relay's fetch 0.2 s in its window and 37 ms for a member.
3. **The last machines were slower machines.** The last seven had 48 to 62% steal time, and their relays fetched fewer keys than the median one. The spread tree has a shorter tail, since leaves leave a slow relay.
4. **Two keys with one fingerprint made a start 4 to 6 times as long.** They were both in the wide read, and evicted each other from every cache. No lookup found all keys, so each leaf fetched all 10,000 again, and its relay did so for each leaf.
   The members sent 270M keys in place of 17M. With 32 bits, 1.2% of such reads have a pair. This store's first job name had one, which computing the hashes confirmed.
   *Wrong guess:* that the first start of each run was slow because something was cold.
5. **At the target, commits waited for replication:** 167 ms in that stage, against 9 at half the rate, and then 0.8 s in the relays' windows. Each follower had 10 to 15 MB in flight. Only 1.1 MB of it was in the leader's socket and
   0.1 MB in the follower's, whose sync took 2 ms, so the rest was in the leader's output queue. One connection carried 65 MB/s, with a congestion window of about 1.6 MB and a round trip of 14 ms.
6. **Relays moved in herds.** At the target they changed parents 505 times in 20 s, against 17 times in 15 s at half of it. One follower often had over 60 of the 110.
