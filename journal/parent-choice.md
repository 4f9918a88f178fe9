# Choosing a parent, and hedging

## Problem

One relay of 62 touches 3% of the handoffs, and one follower a quarter. A broker left a parent only if it was silent or lagged by 400 ms, so a merely slow one set the p99.
[load-simulation.md](load-simulation.md) has the figures.

## What to compare

| Option | Verdict |
|---|---|
| The parent's latency against its own past | Rejected on paper: a slowdown of everything moves everyone, and a parent that is slow from the start looks normal |
| Load that the parent reports | Not built. A starved process cannot report the time in which it does not run, nor its network's delay |
| A Latest confirmation through each path | Rejected on paper: 4,000 leaves would keep the leader confirming, and the shared part of the path hides the difference |
| One empty read to every alternative at the same moment | **Chosen.** Whatever is common cancels out, and 0.3.0 answers it too |

The parent is probed on a second connection. On its working link the probe would wait behind the broker's own replies, and any idle link would look better.
The price is four connections for each leaf in place of one.

## Hedging, moving, or both

Simulated with 8 relays, one seed. Handoff p99 / read p99 in milliseconds; healthy is 18 / 8. Each variant is f6349b5's design with one line removed: the
call of `dialFasterParent`, or the success of `TakeHedge`. 9a3074d (only hedges) and 4fecafc (only moves) make the same removals in later code, and were not measured again.

| Slowdown | 0.3.0 | Only hedges | Only moves, first 3 s | Both, first 3 s | Both, later |
|---|---|---|---|---|---|
| Relay, 20 ms | 95 / 46 | 93 / 46 | 55 / 45 | 53 / 22 | 19 / 8 |
| Relay, 10 ms in 40 | 46 / 32 | 44 / 33 | 43 / 32 | 34 / 13 | 19 / 7 |
| Relay, link at 90% | Unanswered | Unanswered | 121 / 80 | 54 / 25 | 19 / 8 |
| Follower, 20 ms | 24 / 26 | 36 / 26 | 34 / 25 | 34 / 25 | 19 / 8 |
| Follower, link at 90% | 24 / 240 | Unanswered | 45 / 36 | 94 / 74 | 18 / 7 |

A budget of 4% cannot cover a parent that is slow for every request, so moves do the work. Hedges shorten the time until a move, since a won hedge starts a round. **Both are kept.**
0.3.0's unbudgeted hedges to the leader protected handoffs behind a slow follower better in the first seconds, and other reads never.

On 20 machines with 15 relays, `jobs` at 5,000 commits/s alternated between builds, 20 s each. Steal time was 4 to 20% and set the tail, so this ranks little.

| Build | Handoff p50 | p99 | Generator lateness p99 | Brokers' CPU seconds |
|---|---|---|---|---|
| 0.3.0 | 20, 26, 17, 23, 22 | 71, 56, 73, 56, 109 | 5 to 25 | 108 to 114 |
| Both | 19, 24, 16, 13, 13 | 67, 71, 46, 47, 63 | 7 to 14 | 117 to 120 |
| Only moves | 18, 21, 16 | 68, 72, 83 | 11 to 18 | 119 to 122 |
| Only hedges | 21, 17, 16 | 88, 133, 72 | 14 to 34 | 116 to 118 |

Brokers took 10% more CPU time there, mostly without hedges, which points to the rounds. After the first change below, they took 0 to 7% more at full scale. The small cluster was not measured again.
CUBIC in place of BBR changed nothing: p99 59 and 61, against 75 and 63.

## Wrong guesses

- **Repeating rounds while the parent has lost one of the last four.** On noisy hosts that seldom ends. Rounds now continue only while an alternative leads in a third of them.
- That made detection slow: a parent that runs 10 ms in 40 passes a third of the single rounds, and some children stayed for 5 s. **Starting a round at a late reply made it worse,** 10 failures of
  16 in place of 5, because the parent has just run when its reply arrives. With a random delay before that round, 24 of 24 pass.
- **Removing all lag timers.** Leaving a stopped follower went from 200 to 500 ms, so the rule for a silent one is back.
- **Returning after 5 s.** In two minutes at full scale, leaves left a slow relay 5,900 times and returned 4,500 times, start-up included. The delay is now 20 to 60 s.

## Flapping on contended hosts

At full scale, 4,032 brokers made 11,000 moves in 280 s, half of them returns. The rule was to leave a parent that was late in 16 more of 32 rounds than another. It ignored by how much, so
a median of 3.5 ms more for half a second was enough.

`loadsim.StartStealTime` stalls each host for 3 to 20% of the time, and for 60% in bursts of about 2 s in each minute. The stalls were chosen for a round trip's p99 of 15 ms. Without further
fitting, read p99 is 31 ms (28 on the machines), and each broker moves once in 120 s (100).

The rule is now a cumulative sum of the latency that an alternative would have saved (`flow.Gain`). Moves are of 32 brokers in three runs of 120 s. The time to leave is that of the last child of a
parent that runs 10 ms in every 40, in 8 runs, 6 of them with steal time.

| Rule | Moves | Handoff p99, ms | Time to leave |
|---|---|---|---|
| 16 of 32 rounds | 96: 55 away and 41 returns | 57 to 60 | Not measured |
| Margin plus 3 ms, sum of 200 ms, a round ends after 20 ms | 0 | 55 to 60 | 1.9 to 3.6 s: too slow |
| Margin plus 2 ms, sum of 240 ms, a round waits 30 ms or more for the parent | 1 | 55 to 63 | 0.8 to 1.6 s |
| **The same, decided at 200 ms and carried out at 250** | 9: 8 away and 1 return | 56 to 59 | 0.8 to 2.0 s |

So the 96 moves had gained nothing. The second row was slow because short rounds cut off the long stalls, and one lucky round ended the comparison. A gain now starts at 20 ms.

The third row failed beside a relay with a capped link. One leaf reached 240 ms and left, its siblings were at 214 and 228, and the relieved relay kept them at a read p99 of 14.5 ms against 7.4.
In 10 seeds, 25 of 30 leaves left. With the last row 29 do, and all seeds meet the goal. A smaller margin after half of the sum gave 26.

- **Returns.** A leaf needs one only for the locality of its rack, since a relay's leaves spread over all other relays. It now waits 5 to 15 minutes. Relays still return after 20 to 60 s: there are only
  four followers, and their move keeps the cache. One backoff covers all of a broker's parents. With one for each, a relay "returned" to a capped follower that it had never left.
- **Keeping a leaf's cache across a move** was not built. The leaf would upload its fingerprints, and get unfiltered announcements until then. With moves this rare, that does not repay a new message.

## Two capped followers

On one machine, handoff p99 was 57 ms against a limit of 27. In the simulation, relays left the first follower for the second, overloaded that, and went back to the first, which looked fast without them.
Two of three then stayed there, just within the margin: read p99 was 9 to 21 ms in 6 seeds, against 7.5. A broker now takes the faster parent that it left longest ago, which gives 7 to 8 ms in 8 seeds.
One run with real processes then gave handoff and read p99 of 12 and 5 ms. The timeline of the run that missed was not kept, so its cause is inferred.

Wrong guess: that the first relay to leave strands the others, as it does below a relay. A smaller margin changed nothing.

## Quiet relays

The first design judged lag only by probes, and hedged only on standby links, so a relay without traffic tolerated 1.5 s of lag and 625 ms of silence. Four fault tests were changed to fit.
They are back as 0.3.0 had them. A relay again leaves a follower that reports 400 ms of lag, and hedges token reads at the leader, now within the budget.

## Leaves that moved to the members

Under overload, the members of 12,100 brokers had up to 850 children in place of 30. The leaves' logs give two reasons, and neither is `slow`, which never compares a relay with a member.

| Reason | Moves to a member in 10 s, at most | Cause | Change |
|---|---|---|---|
| `no_quorum` | 3,968 | A leaf that dialed a member heard of the majority before its relay did | The relay gets 1.5 s from then. In `TestLeavesKeepTheirRelaysThroughAnOutage`, 24 of 24 leaves moved before, and none does now |
| `silent` | 842 | A pass began after the current parent, so a leaf on its third relay dialed the members first, and so did one on a member | A pass takes the relays first |

The price is that a leaf whose relays are all cut off from the majority reaches it 1.5 s and up to one pass later. Neither change was run on many machines.

## Open

- While no relay has a majority, each leaf still dials every member in each pass, about once a second. Those handshakes were not measured.
- A leaf's probe does not see its relay's own path to the leader, nor the relay's fetch queue.
- A hedged commit that a relay accepts is still replicated twice. Dropping it at the leader needs a table of IDs that all serving loops share, on the path of every commit.
  [slow-leader.md](slow-leader.md#the-onset-at-peak) has the cheaper fix for the case that mattered.
- A parent that stays up to about 5 ms slower than its alternatives keeps its children.

## The rules in release 0.9.0

A node compares the machine that it uses with the alternatives. In each **round**, it sends one probe to all of them at once. An alternative's **gain** is the
latency that it would have saved, beyond the threshold for *slow* and another 2 ms, summed over consecutive rounds. The node moves once a gain reaches 200 ms,
so a large difference moves traffic soon, and a small one never does. A broker raises the 2 ms to at most 6 ms with the alternative's jitter. If all machines slow down, or the probing node itself does, no alternative has a gain.

| Who probes | Whom | Result |
|---|---|---|
| A leaf | Its relay and two others | It moves to the most preferred relay that is faster |
| A member's child | Every follower. The probe asks for the newest version, so it also measures lag | It moves to another follower |
| A follower | The leader and the other voters | It complains, if the leader was also late in 12 more of 32 rounds. If the others are no majority, the leader hands over to the voter that most complaints name, of those that keep pace with the majority |

- A busy broker keeps a **standby link** to each node that it compares, its parent included. That link carries no announcements, and closes after 30 s without requests.
- Rounds are rare until an alternative has a gain, and then run up to 50 times a second. A move or a handover starts after 0.3 to 2 s.
- A broker leaves a few rounds after it has decided to, so that its siblings decide before the parent is relieved.
- A machine that retransmits 1% of its packets fails all probes, because packet loss delays too few probes to show in their latency.
- So does a relay whose link to its own parent has a latency of 500 ms. Its leaves move to a relay that stays below half of that for 2 s.
  If none does, they double the threshold until their own relay passes, so equally slow relays keep their leaves.
- A leaf also starts a round when its relay has answered no request for 500 ms, not counting watches and other waits.
- A reply that is incomplete for 625 ms starts rounds. After 2 s the parent loses them, if another request is open. A move sends the reply's request again,
  so the rest of the reply must need longer than it has taken: eight times longer without another open request, and again for each recent move.
- A node that is slow only under load looks fast without it. So a broker avoids the parents that it left last. It returns to its preferred follower after 20 to 60 s, and to
  its relay after 5 to 15 minutes. A new leader stays for 5 s. These delays grow if the move repeats.
- A leader also stays while a burst of load or a catch-up explains its latency. On a slow link, measured rates decide.
- A leader that hands over tells the relays, which queue their commits until it has a successor.

### Hedges

A **hedge** is a second copy of a late request, sent to another parent. Hedges cover short stalls, and the time until a broker moves.

- If a fetch is slow compared with the median, a broker repeats it on its best standby link. A leaf also repeats a commit.
  A relay repeats a fetch for a newer version at the leader.
- A relay refuses hedged commits while its own commits are late, since the leader is then the cause.
- Hedges have a budget of 4% of the requests. The more of it is used, the longer a broker waits before it hedges.
- A hedged read fills no cache, and its reply counts only if the standby still has the keys' grants.
- A hedged commit is deduplicated by its ID, and is reported as "not applied" only if both relays refused it. The first relay's refusal waits up to 0.5 s for the other's result.
- Reads of more than 64 keys, fetches of tree nodes and the fetches of a burst are not hedged.

### Failed parents

A broker dials another parent when its own is not the preferred one, or has one of these faults. It switches only if the other is better.

| Fault | Condition |
|---|---|
| Silent | No byte has arrived for 625 ms. The bytes of an incomplete reply count |
| Stalled | Heartbeats arrive, but a probe on the link has had no reply for 2 s |
| No majority | It reports a quorum age above 1.5 s. A parent that has a majority replaces it only if its age is 750 ms lower |
| No second connection | The dial of the link for listings and large values, or of that for large commits, has failed |

A second dial starts if the first has no answer in 100 ms. A dial times out after 1 to 5 s, but one that timed out stays open for 5 s, in case all handshakes are slow.
A broker moves to a store that has no record of replacing its own only after a majority of that store has answered a request through the new parent.

Open fetches continue on the new parent if a read still waits for them. Other requests get an error, and the client retries them.
A relay below the members reads from a follower, and leaves one that becomes the leader.
It also leaves a follower that reports 400 ms of lag, or is silent for 150 ms while another answers probes.

A parent reads requests in order, so a reply confirms that all earlier requests have arrived. If a request is unconfirmed for 500 ms, the broker sends a probe on
the same link. The parent answers that from its own state, so a slow store delays no probe. The link's *latency* is that of its last probe.
A relay also sends probes while leaves probe it, unless its replies are timely and no leaf is comparing latencies.
Each 64 KiB of replies restarts the wait, and each 128 KiB of unconfirmed requests adds 1 s. Behind a request above 2 KiB, for which the parent may wait
for memory, a stall takes 15 s. A stalled link to the leader or for large transfers is closed, and dialed again. The parent's reports that parts of a large commit are arriving restart that link's wait.

While no parent has a majority, a broker keeps its parent and its cache, and eventual reads continue. It moves only once the parent's version has been constant
for 1.5 s: from a member to a newer member, or from a parent that is behind the broker to one that has the broker's version.
If the branch's member is still behind, the broker serves misses and listings from that member's snapshot, provided that it is fresh enough for them.
