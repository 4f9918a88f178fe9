# One user's small commits

## Problem

A user who kept 2,048 single puts in flight delayed everyone. `noisy --phases commits --read-rate 5000` at `small`, with all processes on 4 cores, one run each:

| The heavy user's brokers | Its commits/s | Others' handoff p50, p99, ms | Without it |
|---|---|---|---|
| All | 73,000 | 12.7, 31 | 1.0, 2.9 |
| A half that has no other jobs | 88,000 | 12.4, 31 | 0.8, 2.0 |
| One | 81,000 | 11.5, 27 | 1.0, 2.3 |

The placement makes no difference, so the queue is in the members. The [send windows](bursts.md) allow a lasting load 15 ms on purpose, and a broker that has only the heavy user cannot know of the others.

## Options

| Option | Verdict |
|---|---|
| Smaller windows | Not built. A lone user would lose a fifth, and the least windows of 110 relays still hold 3,500 commits |
| The state machine refuses past a bucket in log time | Not built. It is exact, but a refusal costs the log as much as a commit |
| The leader holds the excess | Not built. Held commits fill the relays' windows, raise their usual latency, cause hedges, and end with an unknown outcome |
| The leader only refuses | Not enough. A million ranks that retry every 150 ms are 6M requests a second |
| Rates in the brokers' policy, divided among brokers | Not built. The division must follow the load, and the default limit changes every 10 ms |
| The leader refuses, and the broker then reserves times | **Chosen.** A user below its limit pays nothing, the member needs no trust, and clients and brokers of 0.8.0 are limited too |

The same mechanism serves `grant --rate`. Three paths needed more:

- A merged commit counts its parts, and is refused whole unless all fit. Its ranks then wait singly, and are sent without waiting for the open merged commit: behind one of over 100 ms they had always exceeded the burst.
- The Redis gateway merges up to thousands of commands. The next command would time out behind that debt, so the member answers `too large`, on which the gateway already splits its group.
- A large commit travels through a follower. A restricted user's therefore always takes a reservation, which the leader counts.

At first a broker asked for its next 10 ms only after the last, so a round trip of 40 ms left it a fifth of the rate. A reservation now covers two round trips, and the next is requested at its start.
Reservations reach at most 1 s ahead. With a fixed bound, a broker whose turn has just ended would take each opening, so the bound is drawn between 0.5 and 1 s.

## The default limit

Users are Unix users, and not directories as in the fair queue: one program that loads its own keys beside its own handoffs must keep the full rate.

The first controller decided every 20 ms, and called an interval slow if a share of its samples exceeded a multiple of the usual latency. An idle machine, 4 cores, 8 s, one run each:

| Multiple, share | Heavy user's commits/s | Others' p99 before, ms | Beside it | In its median second |
|---|---|---|---|---|
| 2, 1/4 | 11,000 | 5.7 | 15.5 | 12 |
| 3, 1/4 | 25,000 | 5.4 | 13.8 | 12 |
| 2, 1/10 | 11,000 | 4.9 | 23 | 7 |
| 3, 1/10 | 20,000 | 6.8 | 12.2 | 10 |

- **The light user was classed as heavy.** Once the heavy user was slowed, one step of a job of a few hundred ranks was half of an interval's commits. The light user was then limited itself, and did not count as present.
  A limited user now counts with its earlier rate, and 1,024 commits of a burst are free.
- **The first second had a p99 of 17 to 38 ms.** The first limit, a quarter of the rate, was still too high, and came after 60 ms. It is now an eighth, and intervals take 10 ms.
- A unit test found that a light user's last commit before an idle time counted as present after it.

The second controller lowers a limit by a tenth in a slow interval, and raises it by a 1,024th of the user's earlier rate. The same machine, 10 s, one run each.
The last three rows raise it half as fast, which gained nothing.

| The heavy user's brokers | Its commits/s; alone | Others' p50, p99 before, ms | Beside it | Ratio of the p99s | p99 of the first second; of the median one |
|---|---|---|---|---|---|
| All | 4,000; 70,000 | 2.1, 4.7 | 3.1, 14.8 | 3.1 | 56; 11.5 |
| Apart | 8,000; 129,000 | 1.8, 4.2 | 2.4, 8.3 | 2.0 | 24; 6.5 |
| One | 6,000; 109,000 | 2.1, 4.8 | 2.7, 8.0 | 1.7 | 15; 6.6 |
| All | 6,000; 92,000 | 2.2, 4.7 | 2.9, 9.9 | 2.1 | 60; 7.6 |
| Apart | 7,000; 119,000 | 1.9, 4.0 | 2.5, 9.1 | 2.2 | 34; 7.0 |
| One | 4,000; 88,000 | 2.0, 4.8 | 2.9, 8.7 | 1.8 | 26; 6.5 |

**The goal of 2 is met only about half the time, and the heavy user is at its least limit throughout.** The likely cause, which was not traced: any steady stream keeps a sync in progress, so
another commit waits for up to two, whatever the rate. The first second, in which the commits in flight drain and are refused, is still the worst.
On a loaded host with a faster disk, a decrease of a twentieth and an increase of a 512th gave the heavy user 26,000 a second, at ratios of 3.4 and 1.0 that were mostly noise.

A lone user then ran at 41,000 and 63,000 a second beside the earlier build's 84,000 and 79,000. One interval of few commits, at its start or in a stall, had made it its own light user. Only another user counts now.

A steady user must not pay for a slow disk, so nobody is limited below 1.25 times the rate that it had without slow commits. At the least limit the usual latency is learned again, which ends a limit that does not help.

## A job's start is no stream

The first limit also slowed a job whose ranks each put one key, which every real job does beside other users. `exchange` hid that, because it had one user.

| Option | Verdict |
|---|---|
| A burst allowance | Not alone. A million ranks need 1M commits, which is 10 s of a stream on 4 cores |
| A client's first commits, by their sequence | Not alone. Ranks that share a client, and a job's later steps, would be slowed |
| Each session has 4 *occasional* commits, and regains one a second while it pauses | **Chosen.** The ID carries that, so no message grows. 4M in a row bound a stream that opens a session for each commit |

`exchange --brokers 8 --connections 4 --sessions 2000 --ranks 200000` on 8 cores of a loaded host, alternately:

| | Exchange, s |
|---|---|
| One user | 3.3, 7.9, 8.6 |
| `--other-user` | 5.7, 8.3, 3.3 |
| `--other-user`, before this rule | 34 |

The price is that such a start delays others as much as before, within the send windows.

## Beside the earlier build

Alternately, on 4 cores of a loaded host, with the heavy user on all brokers for 3 s. Its first moments are then over 1% of the handoffs, and so set the p99.

| | Before | After |
|---|---|---|
| Others' handoff p50 beside it, ms (1.1 to 1.4 without it) | 13.5, 14.7, 13.7 | 1.4, 1.4, 1.4 |
| Their p99 | 32, 39, 38 | 21, 23, 27 |
| The heavy user's commits/s beside them | 54,000, 61,000, 58,000 | 5,000, 6,000, 3,000 |
| Alone | 75,000, 88,000, 75,000 | 77,000, 70,000, 79,000 |

The next thing to try is that onset: the windows admit about 2,000 commits before the first decision, and refusing and retrying them is a burst too.
