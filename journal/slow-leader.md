# A slow leader

## Problem

Every commit crosses the leader's machine twice. With 20 ms added there, 0.3.0 kept that leader, and handed over only if one sync took a second.

## Options

| Option | Verdict |
|---|---|
| The leader times its own round trips | Rejected on paper: with 10 ms in every 40, its probe and the answer both fall into the time in which it runs. It also cannot tell its own delay from everyone's |
| Add each member's sync time to its score | Not built. The leader applies before its own sync ends, so ten times slower syncs cost 1 ms in the simulation, and checkpoints would move leadership |
| Followers compare the leader's echo with the other voters' | **Chosen.** The reply takes the bulk link, so it waits behind the leader's appends |

One complaint means nothing: a follower that catches up sees its own queue. The leader hands over only if the voters without a complaint are no majority.

## Telling a slow machine from a busy one

Any leader is slow under overload, and a handover then only adds retries. A link capped at 90% looks the same, except that the load has not risen.

| Rule | Result in the simulation |
|---|---|
| Stay while the load is twice the 20 s average | A burst on a link with 2.5 times the usual need caused a handover |
| 1.25 times that average | No handover for half a minute after any load starts |
| 1.25 times the load before the complaints | **Chosen** |
| The same, in bytes for each tick | A starved leader's ticks take 80 ms, which looked like a burst. It is now bytes a second |

A burst that lasts about 15 s becomes the usual load, and causes a handover. Further ones wait 5, 20 and 80 s. A bulk load without small commits causes none.

## Packet loss

With 2% lost at the leader, p99 on the quieter of 20 machines was 53 to 65 ms, against about 30 to 40. Too few echoes are delayed to lose a round. But the leader retransmitted 3,415 segments in 15 s,
against 63 in the minute before, so it now reads that from the kernel and stops answering echoes. The handover then came after 1.5 s.

## Result

On 20 machines a handover started 0.8 to 1.5 s after each slowdown, and took 6 to 86 ms. In 20 minutes of load on those noisy hosts there were two more: one 9 s after a
handover, and one under a heavy user. At full scale there was one in five minutes on the first cluster, and two in the five-minute run on the second. A healthy hour was not run.

- A link at 90% queues for that first second, and p99 reaches 0.8 s.
- One simulated run at peak, of a variant with compressed entries, never handed over from a short link. Four seeds without that variant do. The cause is not known.

## The onset at peak

At full scale, 20 ms at the leader gave a handoff p99 of 0.9 s. The relays' counters for those 10 s, against the 10 s before:

| | Before | Onset |
|---|---|---|
| Seconds that commits waited in send windows | 88 | 2,669 |
| Seconds that they waited for the members | 5,003 | 15,178 |
| Commits forwarded | 405,751 | 439,420 |
| Commits that failed as unknown | 1 | 21,033 |

So the first suspects, the send windows, held a fifth of the added time. The leader had fallen behind, and its backlog was then retried on the successor. The simulation showed a cause:
**every leaf hedged its commits at once.** A budget of 4% that lasts 12 s is half a second of all commits, and each duplicate was replicated.

Simulated at peak, one seed. Each cell is the handoff p99 of the worst 100 ms, in ms. Healthy is 24, and the delay alone explains 64. Each row includes those above.

| Change | 20 ms of delay | Link at 90% | Relays that moved to the slow former leader |
|---|---|---|---|
| None | 137 | 637 | 13 of 64 |
| A relay refuses hedged commits while its own are late | 109 | 190 | 13 |
| The leader announces its handover, and relays queue their commits. They try the former leader last | 112 | 175 | 6 |
| No return to a preferred parent during an election, and the rules below | 95 | 187 | 0 |

The announcement removes the retries: 7,900 requests in the handover's 100 ms in place of 14,500, against a usual 7,000. With all rows, latency after the delay is normal from 0.8 s, in place of 1.7 s.
With the delay and links of 1.3 times the need, p99 over 3 s went from 163 to 99 ms. The simulation never reached 0.9 s with a delay alone. It has no congestion windows, TLS or checkpoints.
On one machine with real processes, the onset of a capped leader link had a p99 of 143 ms, in one run with 13 to 23% of steal time.

Not built: committing on the standby link while the new leader is dialed, and reading the old leader's last replies before its link closes.

## Needless handovers

A complaint now also needs a [gain](parent-choice.md#flapping-on-contended-hosts) of 200 ms. The count of late rounds stays, so that one long stall is not enough. Echoes are sent at a random time in the tick, since
a fixed 50 ms samples only four phases of a period of 40 ms. A leader that runs 10 ms in every 40 hands over after 1.5 to 1.9 s.

| Simulated, 20 commits/s, one seed | Elections before | After |
|---|---|---|
| An hour of `StartStealTime` | 2 | 0 |
| Ten minutes with 3 to 30% stolen, and 65% for 5 s in every 20 | 12 | 0 |

In the second row handoff p50 was 29 ms before and 33 after, on different draws of the hosts. Some of those handovers may have gained.

`TestFollowersCatchUpWithSpareBandwidth/1.2` had two handovers among equal links. Hedged commits caused the first: they filled the spare 20%, and p99 was 234 ms, now 22. The catch-up caused the second.
A leader now stays while its followers acknowledge 5% more than the log's rate, which a short link cannot deliver. Ignoring all complaints during a catch-up was rejected on paper: a short link also has lagging followers.

## A handover that never ends

With three members, `TestShortLeaderLinkAndPausedFollowers` stayed slow for good in one seed of three. More than 400 ms of log was queued for the successor, so Raft abandoned the handover.
Proposals resumed, and the queue was longer at each further attempt. The leader now restarts the handover in the same tick while the successor acknowledges entries. Six seeds of six pass.

Open: with three members, `TestFollowersCatchUpWithSpareBandwidth/1.2` still handed over in one seed of three, near the end of the catch-up. Before, it did in all three.

## A successor without the log

On 12,100 brokers under overload, a leader chose a follower that was 145,000 versions behind, and refused all commits for over 5 s with nothing uncommitted. A follower that the log does not reach is idle,
so it answers echoes soonest. It also passed for current: only held appends showed a lag, and a leader whose commits are late holds none. The restart above then continued for as long as that follower acknowledged anything.

A successor must now have what was committed two ticks ago, and a handover restarts only if it has what was committed when the last attempt began. So commits are refused for at most two attempts longer than the majority needs for the queued log.
In `TestHandoverDoesNotWaitForLaggingFollower`, the pause was 960 ms before.

## Evidence for a second handover

A leader that is late only because it leads looks like one whose link has become short: send windows hold the load at its capacity, and any idle voter answers sooner.
At full size that caused 24 handovers in 17 minutes. The backoff did not stop them, because 5 s without a complaint reset it at any load.

| Option | Verdict |
|---|---|
| No handover above a load that was carried without complaints | Rejected on paper: a leader with a short link would stay for good if the load started after the fault |
| The successor measures its links at any rate | Rejected on paper: it takes a burst of 100 ms at the full rate, and says nothing about the leader's reads or CPU |
| Remember the load at which a slow leader left | **Chosen** |

Every member sees the complaints and the log's rate, so each keeps that load. For 5 minutes, a further handover needs less than half of it, or at most 1.1 times a load that a leader has since
carried for 5 s without complaints. Carrying the remembered load ends the trial, so a handover that helped delays no other.

With three members whose links carry 90% of the load, a simulation had 4 changes of leader in 160 s before, and at most 1 after. It was not measured at full size.
The first handover still has only the echoes for evidence, and a load at which leaders are slow only at times still ends each trial.
