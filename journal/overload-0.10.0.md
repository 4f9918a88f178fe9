# Overload in release 0.10.0

## Method

An open loop of blocking Go calls ran against real processes, with a timeout of 10 s unless stated. Each commit also added 1 to a counter, and a quarter or half were read through another broker with their token.
The counter had to lie between the acknowledged commits and those plus the unknown ones. No run had a violation. Beside it, another job made 50 handoffs a second.
The capacity was lowered by giving each member one core, or all of them one. Other work shared the machine, and each figure is one run unless it says otherwise. *Before* is "scenarios: run slurm-cancel-at-start-leaks-grant only by name".

## Past the capacity

The members have one core each, below 4 relays and 16 leaves.

| Load | Offered, commits/s | Completed | Failed calls | Normal latency after the end |
|---|---|---|---|---|
| Before: 4 keys a commit for 10 s, the leader killed | 70,000 | 32,000 to 47,000 | 39,046, of which 1,648 unknown | 6 s |
| Before: 8 keys for 18 s, the leader killed | 50,000 | 15,000 to 27,000 | 321,032, of which 2,284 unknown | 9 s |
| The same with changes 1 and 2 | 50,000 | 20,000 to 32,000 | 215,608, of which 693 unknown | 10 s |
| All changes: Zipf keys, timeouts of 3 s, the leader paused for 8 s | 80,000 | 28,000 to 35,000; 16,000 in that second | 540,496, of which 11,069 unknown | 2 s |
| All changes: Zipf keys, the leader paused for good | 20,000 | All | None; p99 731 ms in that second | 1 s |

The rate holds. Callers retry until their deadline, so the backlog after an overload is one timeout of work. That is why recovery takes about as long as the timeout, and no rule of the store can shorten it without failing more calls.
Nearly all failures are the refusal of a relay's queue. The unknown ones were in flight when a link to a member closed or an attempt timed out, and their retries were then refused.
On two cores, a burst of 10,000 commits in 0.1 s, half of them through one leaf, drained in 6 s without a failure.

The failures below capacity had four causes.

## 1. Retries started again at the end of the queue

All members paused for 4 s at about 70% of their capacity. [379 of the oldest commits failed](bugs/old-commits-starve-in-backlog.md), while new ones took 1.5 s.

| Option | Verdict |
|---|---|
| No limit on the queue time | Not built. That was [the collapse](overload.md), in which the store served callers that had left |
| Order by the commit's log index, or retries first | Not built. Either adds an order to the fair queue |
| The rate queue's rule, which leaves an attempt 500 ms | Not built. Under overload all commits are sent at the end of their last attempt, and a latency above 500 ms would make every outcome unknown |
| **Three quarters of the attempt's timeout** | Chosen. It replaces the constant of 1.5 s. The client's doubling of timeouts then favors old calls. The same pause failed none |

A relay learns that timeout because the first broker adds its 15 s to it, where it took the larger. No format changes.

- **The limit.** A retry still loses its position. In `loadsim`, an outage of 4 s at 71% of the capacity failed 256 calls before and 23 after; 3 s failed none in either. That needed doubling timeouts in the simulated client, which were not kept.
- **The cost.** Under lasting overload every successful call takes about 8.5 s, where the median was 6 to 9 s. Callers with timeouts below 2 s then lose to the others in their own directory.

## 2. A rise of the latency held the windows at their least size

Another user's costly commits raised the latency from 2 to 400 ms, beside 20,000 commits a second. The base latency of the overload bound only doubled in each round trip, so it needed 3 s to follow.
It now takes a latency that has lasted for two round trips without a backlog.

| | Completed in the first three whole seconds | Failed |
|---|---|---|
| With change 1 | 111, 81, 579 | 7,588 |
| And this one | 193, 1,926, 10,960 | 0 |
| And change 3 | 710, 7,725, 20,877 | 0 |

A rise to 800 ms had [two more causes](bugs/latency-jump-starves-commits.md).

## 3. Some windows starved

[After the leader's death on 56 relays](bugs/commit-windows-starve.md), a few relays took the whole shortage. A model with 16 real windows and one ordered store reproduced that.
Cells are the longest wait in a queue, in seconds, from 15 to 20 s after the change. The first two columns also stall for 0.5 s and add 80 ms. All rows have change 2.

| Rule | Capacity 1.03 | 0.95 | Latency +250 ms | +400 ms | +700 ms | Capacity 0.8: wait; latency, ms |
|---|---|---|---|---|---|---|
| Unchanged | 2.1 | 6.3 | 18.8 | 9.6 | 18.9 | 9.6; 154 |
| A long queue keeps the usual rate | 1.0 | 8.6 | 18.7 | 0 | 10.3 | 9.9; 270 |
| That, and a window at its least size adopts any latency | 1.4 | 9.0 | 6.5 | 0 | 11.6 | 9.9; 270 |
| That, and no window is below the mean of all | 0.4 | 2.6 | 8.5 | 0 | 16.0 | 4.6; 276 |
| That, and the bound rises by 1/16 of the predicted wait, up to 250 ms | 0.3 | 1.7 | 1.1 | 18.5 | 6.5 | 3.8; 519 |
| Only 1/16 of the measured wait | 4.6 | 6.6 | 6.3 | 14.2 | 17.9 | 9.7; 156 |
| **The usual rate, and 1/12 of the measured wait** | 0.2 | 1.5 | 0.9 | 3.1 | 3.7 | 3.8; 559 |
| The same with 1/8 | 0.2 | 1.5 | 0.6 | 2.5 | 16.0 | 3.6; 688 |

*That* is the second row's rule. The predicted wait also counts refused commits, and so would have raised the latency beyond what short timeouts leave.

- **The cost** is a higher latency under deep overload, for other jobs too. A store whose own latency is slightly above the bound can keep a queue of 12 times the excess.
- **On many machines the gain is not shown.** With 110 relays and 120,000 commits a second, the leader's death failed no call with either release. The first load was not repeated with a kill.
  With 160 relays and a shortage of 20%, some relays still completed a tenth of their commits while others had no queue. Those others had met a stall before the load, and had probably adopted it as their base.
- Averaging the wait over refused commits too was meant for that case. Six outages in `loadsim` failed 126 calls with it and 143 without, so it was dropped.

## 4. Range operations did uncounted work

[One user's range deletions](bugs/range-deletions-stall-members.md) stalled the others for 20 s. These loads of a restricted user then ran beside another's handoffs and leases of 5 s:

| Load | Members | The other user's slowest handoff |
|---|---|---|
| Appends, copies, moves, TTLs, values of 16 MiB, exact reads, listings and prefix and range deletions together; the leader killed and restarted | 1 GiB and 4 cores each | 1.0 s. No lease ended, and the restart took 2.2 s |
| The same, three runs | 1 GiB; all processes on 2 cores | 4 to 10 s. Leases ended in two runs, and eight calls failed in one |
| 4,000 callers that replace a directory at a full quota; the leader killed | 1 GiB and 4 cores each | 100 ms, and 194 ms before "tree: measure buffered writes without a build" |
| 30,000 conditions on absent keys of 1 KiB, after prefix deletions of all lengths | One, on one core | 1.3 s, which counts as 90 ms |

No member crashed. In the first load, two listings whose pin was made through another parent retried until their deadline, and most commits of 16 MiB timed out. Neither was traced.

## The known problems of release 0.9.0

| Problem | Verdict |
|---|---|
| `local` at 120,000 commits a second fails calls | **The generator.** On 18 cores it completed 24,000 and 29,000 a second. 86 and 89% of the failures were never sent, and the largest other groups started too late. It runs 1,024 blocking calls of a stream at once, but with 16,384 it still reached only 50,000. With `--connections 2` the same load ran at 120,150 without a failure, at a handoff p99 of 124 ms |
| Overload collapses the commit rate | **Not seen** at up to 2.6 times the capacity on one machine. A rise of the latency does collapse it: see 2. With all members on one core and 3M Zipf reads a second offered, 0.7 to 1.0M completed for 12 s beside all 5,000 commits. That run was cut off while it drained, before its final check |
| 62,500 ranks on a broker fail as `overloaded` | **Gone.** 1M ranks on 16 brokers started with `put` in 9.9 s without a failure. Other jobs' handoff p99 was 57 ms |
| Handoffs beside a listing take 200 ms, against 11 with 0.8.0 | **Not the listing,** during which the p99 was 9 to 14 ms, and 23 to 32 with 0.8.0. It is the first second of the puts before it, in which a relay takes in over 120,000 commits: 200 to 570 ms, against 113 to 184 with 0.8.0 |
| A mass expiry delays later deadlines by 15 s | **Holds,** as documented. Behind 1M leases, a TTL of 1 s took 15.1 s. Other commits' p99 was 17 ms |
| Failures and stalls on starved machines | **Reproduced, in part explained.** In the load on 2 cores above, members answered no scrape for up to 2 s, and a leader stepped down for lack of a quorum. What stopped the whole process was not traced |

**Changes 1 to 3 may lengthen that first second.** The exchange's handoff p99 had a median of 338 ms with them and 258 without, in seven runs each, with ranges of 264 to 406 and 141 to 395.
With change 1 alone it was 219, 287 and 289. *Wrong guess:* the cost of queueing a commit, which is about 2 µs either way. The cause was not found.
