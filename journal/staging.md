# Staging large commits

## Problem

A commit of 30 MiB was one Raft entry. Copying it could stall a member past the election timeout, so members suspended their timeouts in proportion to its size. A leader that died meanwhile was replaced
after 12 s, and other jobs' leases lapsed. The entry also delayed every later commit.

## Options

| Option | Verdict |
|---|---|
| A shorter suspension that doubles after a needless election | Not built: it keeps the stall, and the fault returns on a starved machine |
| Heartbeats from another thread | Not built: a second loop and connection, and small commits still wait |
| Reassemble fragments outside the state machine | Rejected: a checkpoint could then be taken only between large commits |
| Fragments as commands, with the incomplete batch in the replicated state | **Chosen.** It deleted the suspension and the special encoding of large entries |

Only the last fragment applies anything, so a commit that loses its leader is refused as "in no log". Staging needs feature level 3. Until then a large commit is one entry, without the suspension.

## Overload

In the simulation, 192 connections sent commits of 100,000 keys beside the peak load.

| Design | Other jobs' handoff p50 |
|---|---|
| A bounded fair queue at the leader, which refuses the rest | 1,080 ms, and no large commit completed. Each refusal caused the whole commit to be sent again |
| A queue at each follower too, and refusals that wait for room, up to 5 s | 23 ms, against 18 alone |

Applying such a commit still stops the state machine, so other jobs' p99 is about its apply time. [heavy-users.md](heavy-users.md) has the measurements with real processes.

## Withdrawal

The stagers of three members hold about 36 of the largest commits, and applied them at about 1.5 a second after their callers had gone.

| Option | Verdict |
|---|---|
| Drop a commit at its timeout | Not enough: brokers give it 15 s, so that a retry finds it in its queue |
| A permit before a broker sends the body | Not built. It would also save the transfers that are refused, and needs a round trip and room for the bodies in leaves |
| Pass `Withdraw` through every hop, to the stager that has the commit | **Chosen.** Other jobs' p99 is back in the second second, and took 16 s before |

A withdrawal is answered with "outcome unknown" at once, so no promise depends on whether it arrives in time. A commit with a fragment in the log is completed.
After a timeout the first broker waits 2 s for a retry, which also covers clients that send no `Withdraw`.
