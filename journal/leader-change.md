# A change of leader at peak

## Problem

[At full scale](scale.md#the-second-series) the longest handoff was 4.6 s after `member transfer-leader`, 4.0 s with the leader and a follower cut off, and 1.2 s after a silent loss of the leader.

## Method

Five members and 60 relays with 320 brokers on 20 machines, all with 8 vCPUs. 3M keys, 100,000 sessions, and `jobs` at 40,000 commits/s and 2M reads/s. Patched builds logged each relay's windows
and parent, and Raft's progress, every 100 ms. A silent fault is SIGSTOP for 5 s, not a partition. Each figure is from one run. Members had up to 2.5 cores of steal time, which by itself moved handoff
p50 between 19 and 70 ms, and in some runs a generator was late by 150 to 270 ms at p99. So counts and event times are better evidence than latencies. No run below had a failed request, and no generator found a violation; their results were not merged.

| Fault | Build | New leader after | Longest handoff | Commit attempts that failed at the relays |
|---|---|---|---|---|
| `member transfer-leader` | 0.2.0 | 0.10 s | 0.26 s | 3,200 |
| | `39aacb0` | 0.12 s | 0.21 s | 3,400 |
| | `b61c7e8` | 0.07 s | 0.15 s | 1,400 |
| Silent leader | `b61c7e8` | 0.43 s | 0.88 s | 11,400 |
| Silent leader, members limited to 900 Mbit/s | 0.2.0 | 0.42 s | 1.24 s | 52,600 |
| | `b61c7e8` | 0.43 s | 0.77 s | 11,800 |
| | The same, without the pause and the window's usual rate | 0.47 s | 0.88 s | 65,100 |
| Silent leader and follower | 0.2.0 | 0.43 s | 1.05 s | 50,900 |
| | `39aacb0` | 0.43 s | 1.19 s | 11,200 |
| | `b61c7e8` | 0.67 s | 1.42 s | 15,900 |

Commits resumed within 0.2 s of each election that was examined at 100 ms. Their backlog drained at about 80,000 commits/s, and at up to 113,000 for 100 ms.

**The delays of 4 s did not recur, even with 0.2.0.** They predate `0b5a89b`, which moves a new leader's relays away. Two other causes of such delays were found: a window that cannot
grow, below, and [checkpoints for healthy followers](catch-up.md#checkpoints-for-healthy-followers). Which of the three it was is unknown.

## Changes

| Change | Evidence by itself |
|---|---|
| A relay queues commits while its parent knows no leader, for at most 1 s | A fifth of the failed attempts; most of the rest were in flight to the old leader. The gain in latency is within the noise |
| A send window grows until it carries twice its usual rate | With 90 ms added to the members' output for 6 s, commits ran at 14,000 a second without it, and 160,000 queued at the relays. With it they ran at 22,000 to 42,000, and under 10,000 queued. The worst second's handoff p50 was 4.8 s and 1.7 s |
| A relay does not leave a working parent for one that lacks its version | In the second in which two stopped members returned, 3,584 fetches failed without it and none with it. A member's lag is measured by one probe after another, so it reads zero for a moment however far behind the member is |
| A silent parent that owes a fetch is left after 400 ms, not 625 ms | The relays of a stopped follower had moved after 0.5 s, against 0.8 s |
| The first pass over the parents skips the leader, and a relay on the leader retries every second | After a follower's crash, 5 relays read from the leader for up to 20 s; now none |

## Not built

| Option | Reason |
|---|---|
| Members hold proposals until there is a leader | A new term fails a member's open proposals as unknown, so each would be proposed twice |
| Take a window's base latency from the requests sent at its least size | A relay that stays at that size takes the others' queue for its base, so all windows grow without bound |
| Skip silent voters' turns to campaign | It would have saved 100 ms of the election of 0.67 s, in which the third voter in turn won. Voters that disagree about who is silent would split the vote |

## Wrong guesses

- **Handshakes with the new leader, dropped caches and Raft's probing delay commits.** Nearly all relays had their link to the leader within 200 ms, no relay dropped its cache in an election, and followers replicated at once.
- **Windows cause the reads of about 1 s in `lag`.** Without windows the longest read took 0.9 to 1.1 s too, about as long as leaving the paused relay takes.
- **320 brokers without groups have 64 relays.** They have 4. Those were overloaded, their children fell back to the members, and the run measured a collapse. It did expose the spurious checkpoints.
