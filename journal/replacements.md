# Replacements of members

## Problem

Only the command knew that kv4 was to replace kv1. The store saw a learner, then an outgoing voter, then a spare.
So the leader promoted the retired voter again, and a repeated command took the absence of kv1 for success.

## Choice

The successor's entry in the membership has the Raft ID of its predecessor, from the first change to the last. Each leader advances it once a second, with the function that serves the request.

| Event | Result |
|---|---|
| The successor has caught up | It is promoted, and the old voter is marked as outgoing. The next change removes that, and clears the record |
| The old voter is removed first | The record stays, and the successor is promoted alone |
| A spare takes the old voter's vote first | The successor becomes a spare |
| The successor is removed | The replacement is withdrawn |
| A second replacement, or `member add`, names one of the two | It is refused. If it superseded the first, two waiting commands would undo each other forever |

The denial stays with the command, because it needs the authority's key. So does the edit of the cluster file.

## Rolling upgrades

Release 0.9.0 cannot read the field, and a dead member keeps the store at level 7 until it is replaced. So the requests still advance a replacement, and below level 8 nothing else does.
That leader remembers which voter it retires, and removes it. After an election in between, the voter becomes a spare, and the next request removes it.

| Option | Outcome |
|---|---|
| Record only that the outgoing voter retires | One bit, but a removal of the old voter still loses the successor's role |
| Record the role, and not the predecessor | The role changes if a spare is promoted meanwhile |
| List the successor as `learner = true` until its promotion | A repeated `member add` takes its role from that line, and release 0.9.0 refuses a new key |
| Let `force-recover` ignore every machine that the answering members know as a learner | The old disk of a sole voter knows its two later peers as learners, and would start a second store beside them |

## Refusals and withdrawals

A replacement that the leader refuses [leaves no record and no listed voter](bugs/refused-replacement-stays-recorded.md), and a withdrawal [removes no voter](bugs/late-withdrawal-removes-voter.md).

## Forced recoveries

`force-recover` must not run beside a serving majority. Six bugs of that check came from taking a machine's role from one stale record. `checkSilentMembers` now compares two bounds:

- **The silent votes, from above.** Every listed machine that does not answer, whatever its role. A voter and its successor share a vote if a majority of the voters record that. Plain learners are exempt only if the most recent log has exactly the file's members and roles, with no change under way.
- **The voters, from below.** Those of that log that the file lists, without an outgoing one, and without names whose removal is recorded. A removal also records the names that [have lost their votes](bugs/force-recover-misses-removed-spare.md) by then.

| Option | Outcome |
|---|---|
| Use no record | Impossible. After two of three voters are removed without `--deny`, the third serves alone. An old disk, an empty one and a silent machine then look like the manual's plain case |
| Never exempt a learner | Simpler, but one dead learner blocks a rebooted sole voter, or three voters with one dead, in a store that never changed |
| Exempt learners if log and file match, and change nothing else | The enumeration refuted it: a machine is added, passes its vote to a learner, and is removed, so the two match again. So `member add` raises a pending successor's role in the file too |
| Always assume an outgoing voter, with no new field | Refuses a pending replacement of a dead voter, and any log from before one replacement. It remains for members of release 0.9.0 |

`TestForceRecoverRefusesBesideSilentMajority` builds its reports with the members' function, and includes plain learners, their promotion and their replacement. It fails with the previous check, on both the outgoing voter and the learner.
Two larger starts (three voters, with one learner and two changes, or two learners and one) passed once, with 2.7 million cases, and are omitted for their 27 s.
It still assumes a current cluster file and credentials directory,
and that no disk is rolled back across [the end of a replacement whose two members both vote later](bugs/force-recover-trusts-refused-pair.md).

Five more bugs came from the records of removals and of pairs. One record of the current number of voters, lowered before each removal and set after each completed command,
would probably replace the records by name. It was not built.
