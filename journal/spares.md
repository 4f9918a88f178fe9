# Spares

## Problem

A rebooted voter needs answers from 3 of 3 voters ([rejoin-protocol.md](rejoin-protocol.md)). So while one is dead, any reboot stops writes, until an operator acts.
The rule must stay. The dead machine has to stop being a voter.

## Choice

Two ordinary changes: 3 voters, then 4, then 3.

1. The promotion of the spare also marks the failed voter as *outgoing*, in the same entry.
2. Any leader that sees the mark demotes that voter to a spare, with its Raft ID and its log. Other changes of members wait meanwhile.

The mark is the only state, so an election between the two needs no handover. `member replace` uses the same pair, which makes it safe to interrupt.
Both changes pass the checks of an administrator's change, including the write probe. The delay affects only when they start.

| Option | Outcome |
|---|---|
| Demote first: 3, 2, 3 | Better for availability, since the death of the spare in between stops nothing. The model loses an entry after 627 states: the leader and the demoted voter commit the change, and the leader's disk is rolled back. A removal avoids that because its subject never appends it, which a member that stays cannot do |
| Remove the dead voter, and add it again when it returns | It needs a new Raft ID and an empty disk, so an operator |
| Joint consensus | Recovery would need quorums of two sets |
| Only the leader counts the delay | Each election restarts it. Followers count a voter that they cannot reach, as long as they know a leader |
| Only silence counts | A voter with a hung disk answers heartbeats. The leader counts every tick in which a voter is not caught up |
| A sum of outages, for a flapping voter | Not built. A voter that returns within a minute also unblocks a recovery within a minute |

With 4 voters, one dead, the death of the spare stops writes where 3 voters would have continued. The spare has just acknowledged a probe, and that state lasts for one tick, one probe and one commit.

## Found on the way

- **A removal raced with a promotion.** In seed 46 of the first simulation, the operator removed a spare that had just become a voter, which left two voters and a spare. The leader now also promotes a spare when two voters remain.
- **In an idle store, the demotion was the last entry.** Followers write the commit index only with the next frame, so a power loss would have brought back 4 voters, one of them dead. The leader proposes an empty entry after it.
- **`force-recover` counted the voters of the cluster file**, which no swap updates. An old disk and an empty one of the file's three could then start a store beside the two that still served.
  So the file has `spare = true`, a spare that does not answer counts against the majority, and each member says whether it votes. The key also lets a restore keep its spares.

## Checks

The model gained demotions that leave three voters or more, at any time and of any voter but the leader. Liveness is also checked without the demoted members, which is the purpose of a spare. No run found a violation.

| Machines | Bounds (`atomic`) | States |
|---|---|---|
| 3 voters, 1 spare | changes=2, diskLosses=1 | 892,360 |
| 3 voters, 1 spare | changes=2, reboots=1 | 312,067 |
| 3 voters, 1 spare | changes=2, elections=1 | 2,418,509 |
| 3 voters, 1 spare | changes=3, diskLosses=1, backups=1 | 24,525,024 |
| 4 voters | changes=1, diskLosses=1, elections=1 | 6,297,960 |

200,000 random schedules (21 million steps) on 4 and 5 machines cover 4 changes, 3 disk losses, 3 reboots, a power loss and 6 elections.
The model has at most five machines, so 5 voters and a spare are covered only by the simulation and by real processes.

The simulation ran 1,000 schedules with spares. One failed, without a fault in effect: an allgather was released 10 ms after one caller's deadline, and that caller's read of the values timed out.
`test/faults` passed 24 runs with a spare and a delay of 1 s, of which 22 had a promotion.

Trials with real processes, a cluster file for each machine, and about 2,300 checked handoffs a second, on shared cores:

| Trial | Result |
|---|---|
| The leader is killed, with the default delay | The spare votes after 60.7 s, and there are four voters for 50 ms. No handoff fails, and none of that second takes over 150 ms |
| The leader is killed at the proposal, or after the promotion, twice each | Two machines are then down, so writes wait for its restart. The next leader completes the swap, and no handoff fails |
| The spare has room for 120 of 300 MiB | It is not promoted, and the log names both sizes. It is after a restart with more memory |
| Two of five voters are dead, and a third reboots | One empty member at a dead address changes nothing. With both, writes resume under the same store ID. Three empty ones need `force-recover` |
