# Send windows at the relays

## Problem

`exchange` sends 200,000 commits at once, and then reads 3.2M keys at once. Sampled every 250 ms on real machines, the members were not short of CPU or behind in apply.
Their network was the limit: the leader must send 260 MB to its followers, and the followers 820 MB to the relays, at about 200 MB/s each. The bursts
waited in socket buffers, first in, first out. Round trips from the members rose to 100 ms, with retransmissions, and every other job waited for seconds.

Worse, single connections collapsed. In one exchange the members were idle for 2.5 s while one machine's commits trickled in. In another, one relay's link to its follower
carried about 0.6 MB/s for 150 s, until the load ended. Heartbeats still arrived, so the relay stayed, its open calls filled 850 MiB, and 820,000 reads failed.

The cause of that collapse was not found. The guess was a receive window below the tunnels' segment size of 60,000 bytes. A test on loopback, whose segments are as large, did not reproduce it,
and it did not recur in the next runs that sampled the sockets. [segment-size.md](segment-size.md) later confirmed that mechanism.

## Options

| Option | Result |
|---|---|
| Limit the members' socket buffers | Not built. It bounds the throughput of a long link, and the queue stays first in, first out |
| A fixed window at the relay | Not built. 1,024 keys are too few behind a delay of 50 ms |
| A window that follows the latency | **Chosen.** It doubles in each round trip while the latency is under twice its minimum plus 15 ms |
| Queue by connection | Useless: each rank has a connection and one request |
| Last in, first out | Not built. It buries the requests that arrive during the burst, which are more than 1% |
| Round robin among key directories, at each level | **Chosen.** It needs no notion of a job, and costs nothing until a window is full |

A relay also leaves a follower that has not answered a fetch for 600 ms. With the window, a working link stays far below that.

## Measurements

Five members, and 64 relays with 7 children each on 32 machines. 3M keys, one run each, with 2 and 3 exchanges.

| | Published | Released | Read | Deleted | Other jobs' handoff p50 | p99 |
|---|---|---|---|---|---|---|
| No windows (the slower of two) | 3.1 s | 4.2 s | 4.7 s | 4.8 s | 549 ms | 2,458 ms |
| Windows (median; the slowest ended at 4.4 s) | 1.8 s | 2.6 s | 3.4 s | 3.5 s | 87 ms | 1,028 ms |

In `jobs`, handoff p50 was 39 ms without them, and 40 and 30 ms with them. One broker's machine ran out of CPU in that last run, and its requests failed.

These windows could not grow while something else kept the latency high. [leader-change.md](leader-change.md#changes) has the cost of that, and the fix.

## A mistake

The first version queued a commit whose body still aliased the connection's read buffer, so a relay forwarded other bytes. The unit tests counted commits and did not read them, and
the simulation never filled a window. The `lag` benchmark failed within minutes. The simulation now draws windows as small as 1.

## The rules in release 0.9.0

One job's burst waits in the brokers, where other jobs' requests can pass it. Every broker keeps a **send window** for fetches, and a member's child one for commits. A window grows while it is used and latency stays within a few milliseconds of the usual one, or
while it carries less than twice the usual rate, which omits the times of a long queue. A latency that persists at the least limit, such as jitter, becomes the usual one, and a backlog that keeps growing may add more. Requests beyond it wait in a **fair queue**, which shares cost equally among users, and then among the
directories at each level of their keys. A request whose caller has given up is dropped there. During an election a relay queues commits, for at most 1 s.
Under overload, a commit window shrinks above 200 ms of delay, and a commit that has queued for 1.5 s is refused. So the leader's backlog stays short, and its commits have callers.
While members refuse all commits, their children repeat that error, and forward only probes.
Merged commits have a window of their own, and are answered only once their tree is built. Together these windows hold about 15 ms of the members' work, and up to four times that as a queue lasts. Where that is less than one commit for each relay, a relay pauses between them.
The Go client has such a queue for its own concurrent calls, so that they do not fill the broker's memory.

Relays also share the leader's packet rate: together they write to it at most 10,000 times a second. A write never waits longer than 8 round trips, so this vanishes on a fast network.
