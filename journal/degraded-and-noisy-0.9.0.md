# Slow machines, heavy users and outages in release 0.9.0

## Problem

This release rewrote the send windows, the handover and the choice of parents, and the workloads for faults had not run since. This entry has those runs, and the hard cases that they and a simulation then showed.

## Against the goals

32 cores of AMD EPYC, `--scale local --keys 500000`, phases of 4 or 5 s, one run each under the same generator. Under "After", `noisy` has phases of 8 s, and 2M keys for scans and the storm. "Before" is 4c37c025. Figures are handoff p99 in ms. No run had a failed call or a wrong answer.

| Workload | Goal | 0.8.0 | Before | After | Met |
|---|---|---|---|---|---|
| `degraded`, a relay: delay, CPU, link | 25 from 3 s on | 13, 12, 12 | 13, 14, 13 | | Yes |
| A follower | | 13, 13, 38 | 13, 12, 12 | [See below](#relays-that-move-together) | Before |
| The leader | | 13, 14, 549 | 12, 36, 995 | 13, 41, 12 | Not for CPU: the handover took over 3 s |
| `failover`, longest commit | 1 s | 119 | 62 | 107 | Yes |
| `cold`, after 5 s; steady | Twice the steady one | 6.6; 7.1 | 6.4; 6.3 | | Yes |
| `lag`: none, announcements, links | 10% more; 400 more | 7.7, 5.8, 209 | 7.8, 6.6, 211 | | Yes |
| `storm`, fetches for each relay | 1.2 | 1.01 | 0.99 | | Yes |
| `restart`, longest read | 1 s | 610 | 578 | | Yes |
| `zipf` at `dense`, 5M keys | 20 | 9.5 | 8.8 | | Yes |
| `noisy`: alone, values, scans | 3 times | 6.1, 15, 11 | 6.2, 14, 7.7 | 6.9; scans 9.5 | Yes |
| The scans' share of their rate | Half | 47% | 47% | 53% | Barely |
| Beside a storm | 3 times | 157 | 116 | 78 | **No**, and not traced. The generator was 9 ms late at p99 |
| Beside the largest commits, p50 over its own | 2 | 4.8 | 1.9 | | Yes |
| Beside small commits, p99 over its own | 2 | 3.6 | 7.1 | 1.2 | [On 32 cores](#the-default-limit-of-a-heavy-user) |

## A slow leader after two changes

The backoff of handovers grew with every change of leader, also with one that had cured the slowdown. It exists for a load under which every leader is slow, so it now ends once a leader has had no complaint for 5 s.
That took the third slow leader of `degraded` from 995 ms to 12. With equally short links, the backoff grows as before.

**A successor with a backlog.** On 12,100 brokers, a follower whose apply lagged by 0.5 s became the leader, and commits fell from 155,000 a second to 50,000. A follower now answers no echo while it lacks what it knew
to be committed two ticks ago. The reported applied index was rejected on paper: behind a leader's slow link, every follower would seem to lag. The price is that with three members, one lagging follower keeps a slow leader in place, and that `status` gives the reason `echoes` for a lag below 0.5 s.
`TestNoSuccessorLagsInApply` failed before. This was not run on many machines.

## A slow store is not overloaded

A commit window shrank above twice its least latency plus 200 ms, [whatever the cause](overload.md). In `loadsim`, with 2,000 commits a second offered:

| All members have | Before | After |
|---|---|---|
| Syncs of 200 ms | 681 | 2,000 |
| 80 ms added to their output | 1,024 | 2,000 |

The versions that pass during a commit are the store's backlog. While that is no more than the least windows hold, the base latency may double in each round trip. Overload still commits at its capacity: 893 to 1,057 a second of about 1,000.

- With a limit of exactly the least windows, some relays grew first, and the others never saw a small backlog: 1,617 a second. The limit is 1.5 times that.
- A broker that was idle while the store became slow still stays at its least window.
- Commits whose conditions fail take no version, so an overload of them looks like a slow store. The base is therefore at most 500 ms.

## Relays that move together

On 12,100 brokers, one follower had up to 99 of 110 relays, and 2 s later none. All children of a follower decide within 0.3 s, and overload the next.
The simulation has 32 relays and steal time, and each follower's link carries 1.5 times its share. One follower is slow for 2 s. Figures cover the 17 s from 1 s after that, in four seeds unless a row has fewer.

| Rule | Moves | Handoff p50, ms | p99 |
|---|---|---|---|
| Before | 155 to 476 | 142 to 1,510 | 870 to unanswered |
| No moves, one seed | 0 | 28 | 91 |
| A random delay of 0.4 to 2.2 s, after which siblings follow unless the alternative is slower | 27 to 87 | 30 to 36 | 123 to 369 |
| That delay, and siblings never follow | 13 to 46 | 29 to 32 | 72 to 127 |
| That delay, and siblings follow only to a follower with little jitter | 10 to 27 | 28 to 35 | 73 to 146 |
| An alternative counts with its mean latency over 5 s, without a delay; two seeds | 80 | 34, 42 | 172, 1,365 |

- The fourth row, whose delay started at zero, left one relay on a capped link, and failed `TestLatencyIsNormalBesideSlowMachine`.
- **The fifth row missed the goal of `degraded` with real processes:** p99 was 29, 39 and 909 ms from 3 s into a follower's slowdowns, in a run with up to 23% of steal time.
- Without a delay for a broker's first move, or while no alternative has been late, `TestRelaysSettleAfterASlowdownOfABusyFollower` collapsed again at its seed.
- **Chosen:** the fifth row, with a delay of at most 1.1 s while the alternatives are steady. In six seeds of that test, p50 is 28 to 43 ms and p99 76 to 532. Seed 5 has 81 moves, above the test's bound of 64.
- **With three members that still missed the goal:** 21, 35, 319 and 16, 36, 778 ms in two runs. Their slowdowns were 5 s apart, so the alternative probably counted as unsteady. Three members therefore keep the earlier rule.
  Neither that nor `degraded --members 5` was run again with real processes. The simulation's five members meet the goal.

**Not solved: followers whose lag varies.** With lags of up to 300 ms that change every 1.5 s, the fifth row has 89 to 151 moves in place of 262 to 306, and p50 is 133 to 165 ms in place of 169 to 203.
But p99 stays at 400 to 900 ms, against 296 without any move. Relays follow the freshest follower until its link is full, and no probe shows spare capacity. On 12,100 brokers whose followers were short of CPU, 28 relays still made 6 to 17 moves a second.
A follower would have to report its load.

In that cluster's job starts, the follower with few relays had 2 to 5 of its 8 cores stolen, so leaving it was right. Reading from the leader was not built: it adds at most a quarter to the members' output, and that link carries every job's commits.
Leaves changed relays up to 7,000 times in 10 s there, each losing its cache. That was not traced.

## Leaves in an outage

Each leaf dialed its three relays and five members about once a second. After a power loss of all members, about 5,500 leaves changed parents for silence or a lacking majority.
A leaf now pauses for a millisecond for each leaf of the cluster, after each pass. One of 12,100 dials each member at most 8 times in a simulated minute. The first pass of all leaves still comes at once.
A pause at the first member without a majority was wrong: that member may be cut off with the relays, and leaves then needed up to 35 s. With real processes they now need 3.2 to 3.4 s.
A leaf that has found a majority starts a new pass at its relay's deadline, so it leaves relays that are cut off within 3.4 s, in place of 4.4.
The price: if its relays stay cut off after an outage, a leaf of such a cluster needs up to about 20 s. This was not run on many machines.

## The default limit of a heavy user

[The earlier controller](fair-share.md) cut the limit by a tenth in each slow interval, so jitter kept it at a sixteenth. At `local` it often limited nobody. The likely cause: the other jobs, with 10,000 commits a second, counted as heavy, which froze the usual latency at that of their first commits.
The limit now follows the error of the mean latency in both directions, and a clearly lower latency always lowers the usual one.

**Half of the rate and twice the p99 exclude each other on one machine.** With fixed limits, for 4 s each:

| | Heavy user's commits/s | Others' p99 over their own, after the first second |
|---|---|---|
| 4 cores; 85,000 alone | 8,000; 25,000; 48,000 | 1.2; 2.0; 5.5 |
| 32 cores; 290,000 alone | 30,000; 79,000; 135,000 | 1.0; 1.4; 3.5 |
| The same, released every 3 ms in place of 0.5 | 79,000; 137,000 | 1.3; 2.6 |

Phases of 8 s, alternately, with the whole phase's p99:

| | 4 cores: ratio of the p99s | Heavy user's commits/s | 32 cores: ratio | Commits/s |
|---|---|---|---|---|
| Before | 3.5, 2.0, 1.5 | 3,700 to 6,600 | 19, 3.6, 2.0 | 58,000 to 142,000 |
| A target of 1.75 | 3.4, 3.5, 2.8 | 27,000 to 29,000 | 1.6, 1.5, 1.7 | 68,000 to 80,000 |
| **A target of 1.4**, not alternated | 2.9, 2.4, 2.7 | 15,000 to 20,000 | 1.2, 1.2 | 33,000 to 34,000 |

**On 4 cores the goal of 2 is still missed,** and by more than in two of the three earlier runs. The first second has 26 to 30 ms, and the median one about twice the usual p99.

Where the leader's link is the limit, as in a simulation with 20 MB/s, a prototype with a target of 1.5 gave the heavy user 94% of its rate at a ratio of 1.7. The earlier controller gave 54% at 1.1.
A leader that has only ever seen a saturating user still takes that latency for the usual one. A periodic probe at the least limit would end that, and was not built.

**A low `--rate`.** The leader reserved times after the waiting commits' deadlines, which stayed unused. At a rate of 4 on 8 simulated brokers, callers with a timeout of 1 s got 46 of 120 commits. `Reserve` now carries the deadline, and they get 120.

## A test whose bound was noise

`TestFollowersCatchUpWithSpareBandwidth/1.2` failed after a change that only drew another random number: 26.4 ms against a bound of 25.8. With that draw removed, seed 2 failed instead, and had a p99 of 33.8 ms before any pause.
The bound came from a link with spare capacity. The test now compares with the median of five periods before the pause: 1.5 times for the first period after it, and 1.2 times for the median of the next five.
Seeds 1 to 6 pass. Without the limit on a catch-up, seeds 1 to 3 fail, at 184 to 336 ms. The median alone had hidden that in one seed of two.

## Not changed

- **Commits of 1 MB through a leader with 300 kB/s** did not time out. With proxies on the links between members, the leader left after 2.4 to 5.0 s in three runs. With 0.8.0 it took 12 to 13 s, and three of four writers timed out in each run. The leader's links to brokers were not limited.
- **`top`** keeps its cost. It is a few wakeups and samples in the second in which it runs, and [fewer samples](top.md#the-cost-on-a-leaf) cost accuracy.
- **The other rules of `flow.Window`** stay. No simpler rule was tried.
