# What a relay and a leaf cost

## Problem

At 12,000 brokers a relay has 108 children, 1,450 commits and 73,000 reads a second, and sees 300,000 written keys a second. It needed 0.6 cores, on a machine that also runs a job.
A leaf spent 130 µs on each local request. The goal was half of each.

## Method

One member, one relay and 108 leaves on loopback. `jobs` ran through the leaves at that share, and another broker wrote 600 keys every 2 ms. CPU time is from `schedstat`, over 3 to 4 s.
Machine A had 8 cores of an Intel Xeon beside other work. Machine B had 32 idle AMD EPYC cores, on which a wakeup costs about twice as much.

## A relay

| Cores | 0.8.0 | Now |
|---|---|---|
| Relay, A | 0.37, 0.41, 0.35, 0.41 | 0.32, 0.34, 0.31, 0.29 |
| Relay, B | 0.77, 0.74, 0.69 | 0.64, 0.63, 0.62 |
| Leaf, B | 0.023, 0.019, 0.018 | 0.018, 0.017, 0.017 |

**That is 15 to 20% less, and misses the goal.** The changes were timed only together, so their own gains are shares of profiles on A.

| Attempt | Result |
|---|---|
| Queue a key's fingerprint for the children that match, when it is written. Each announcement had scanned all keys since the child's last one | Filtering fell from 21% to 5% |
| [Wait on the thread](polling.md), outside Go's poller | Waiting fell from 9% to 7.6%. The wrong guess was that the second thread's wakeups were large: a busy relay seldom sleeps |
| No unsolicited announcement to a child that a reply has just updated | Not built. Those are 14 of about 90 packets a second to a child, or 5% of the relay. It would lengthen the bound on eventual reads, or need more timer wakeups |
| Delay replies to merge them | Not built. A leaf gets a reply every 13 ms |

The roofline is the packets: sending is 37% of what remains, receiving 13% and waiting 8%. Over loopback, 21 of the 37 points are the child's receive path and its wakeup, which
a real relay does not pay. Lookups, filters and all other logic are about 40%, so only removing all of them would reach half of 0.8.0.

A profile taken by accident showed another cost. While a relay had no root, its children reconnected again and again, and each `Hello` swept the 8 MiB filter table: 31% of the relay. A filter now takes its bit at its first key.

## Several loops

| Option | Verdict |
|---|---|
| I/O threads around one loop | Rejected on paper: they can take 54% of the work, which bounds the gain at 1.7 times with four, and they add two hops between threads |
| A whole broker on each loop | **Chosen.** The loops share nothing. Each has its own cache and links, so the members see more children and more misses |

An allgather of 100,000 ranks through one relay with 50 children, on B, took 1.47, 1.06 and 1.12 s with one loop, and 0.70, 0.71 and 0.66 s with four. The members used 40% more cores meanwhile.
So only a dedicated relay has several by default, and only above 128 children.

## A leaf

Leaves below one relay each got 250 requests a second, puts and reads in turn, all variants at the same time on two cores of A. Figures are µs for each request, of three leaves.
The floor is a C program that only copies bytes between a Unix socket and a TCP socket. The machine's speed varied, so only a row's own columns compare.

| Variant | With it | Without it | Floor |
|---|---|---|---|
| This release, against 0.8.0 | 64, 60, 61 and 94, 80, 84 | 73, 76, 71 and 95, 93, 95 | 21 and 28 |
| Two Ps, and a blocking wait on the thread | 66, 65, 68 | 65, 61, 60 | 23 |
| Leave the timerfd armed when the hedge timer stops | 72, 72, 72 | 65, 61, 60 | 23 |
| No short timers at all, which disables hedges | 57, 57, 57 | 65, 61, 60 | 23 |
| Huge pages for the code: 3 MiB more RSS | 62, 67, 70 | 67, 69, 74 | 24 |
| And for the heap: 19 MiB more | 59, 64, 58 | 67, 69, 74 | 24 |
| Profile-guided optimization | 78, 80, 80 and 97, 99, 98 | 64, 60, 61 and 94, 80, 84 | 21 and 28 |

**The goal is missed, and none of the last six rows is in the tree.** A request is two wakeups, and the kernel's 42% is nearly the floor. The other 58% is flat: no Go function has more than 2.5%,
and the scheduler has about 10%. A cached read takes under 1 µs in a batch, which suggests that the time is cache and TLB misses after each sleep.
Half would need a request path about as short as the C program's.

## An idle leaf

It now wakes 4.2 times a second below a relay, and 4.6 below a member, beside 125 commits a second. It had woken 15 times: ten announcements, four heartbeats, and its own timer for the parent's silence. A child without a reply since the last two heartbeats now gets the heartbeats,
and one prompt announcement in two seconds, so that an isolated write still shows at once. Heartbeats restart the timer. The cost is that such a child's eventual reads can be 250 ms old instead of 100.

Restarting the timer more often changed the schedule of `loadsim`, where a relay then returned to a former leader that was still slow. A leader takes part in no round of probes, so its score was perfect.
It now starts with eight late rounds.

## The fan-out

A default that followed the broker count when the file is read would give nodes of 0.8.0 another tree than upgraded ones. Children would dial brokers that do not listen, and fall back to the members.
Adding one broker could also move all others. So `init` derives the value and writes it, and a file without the key keeps 64.

## 12,000 brokers in simulation

`BenchmarkExascale` has 110 relays of 108 filtering leaves, 160,000 commits and 560,000 missed reads a second, on links of 10 Gbit/s. In one run, handoff p50 was 22 ms and p99 31 ms, no broker moved, and the leader sent 269 MB/s.
After the leader stopped, p99 was below 200 ms again in 0.6 s. The run took 124 s and 8 GiB. The simulation charges no CPU time for filtering, TLS or garbage collection.
