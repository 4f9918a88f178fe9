# Rejoining with an old or empty disk

## Problem

Raft assumes that a member remembers its votes and the entries it acknowledged. A restored or wiped disk breaks
that, and after a reboot the witness is gone too, so a member cannot tell a good disk from an old one. Every reboot,
including a power loss of all members, therefore needs a recovery protocol. It must lose nothing and need no operator.

## Options

**1. New Raft ID, and a separate protocol for power loss** (the starting design). With a running majority, the member
comes back as a learner under a new ID and replaces its old one. Without one, members stop Raft, agree on an epoch,
and install the best log. This was not built or model-checked. Writing its state machine on paper gave these problems:

- It can lose an entry with only one bad disk. A and C acknowledge x, and B lags. C reboots with a good disk, and starts
  over as a learner. A's disk fails. Now x is nowhere. The learner would have to keep its old log on the side, and
  every reboot would still cost a transfer of the whole store.
- A power loss during the replacement leaves logs with different configurations, and IDs that a wiped member must never reuse.
- It needs two protocols, a choice between them that can be wrong by the time it takes effect, agreement between
  concurrent coordinators, a log transfer outside Raft, and epochs on connections.

**2. Same Raft ID, ask the peers for their highest term.** Unsafe with 5 members (by hand): the forgotten vote can be
in a term that only one candidate, outside the answering quorum, has reached.

**3. Same Raft ID, epochs inside the term, and a floor** (chosen). Two observations make one protocol enough:

- "A running majority plus the rejoining member" and "3 of 3, or 4 of 5" are the same quorum: a majority plus one.
- A member need not install the best log before it votes. It only has to vote as if it had, so it installs the best
  log's *position*. Raft then moves the entries, and resets the leader's record of the follower, because the term is new.

A rebooted member keeps its log, and nobody coordinates. The price is one election for each rejoin, which option 1
avoids. The old leader campaigns at once to keep it short. The steps are in `internal/member/recovery/rejoin/doc.go`.

## Fault model

- Any members may crash, pause, lose their witnesses or be cut off, at any time and repeatedly. Messages may be lost,
  delayed, duplicated or reordered. No clock is trusted.
- A disk that was rolled back, emptied or corrupted is *bad* until its member has recovered.
- **Safe** while at most one disk is bad at a time, or while all bad disks are *known* to be: empty, corrupt, or behind
  a surviving witness. (That last verdict is persisted by the first write after opening. A crash before it makes the
  rollback an undetected one.) An undetected rollback beside other bad disks is safe while they are
  together no majority of the voters. [Otherwise it can lose entries](inherent-limits.md#an-undetected-rollback-beside-a-lost-disk).
- **Live** once a majority of recovered members is connected, or a majority plus one with a majority undamaged. So with
  3 members, a reboot while another member is down stops writes until that one returns, or until a forced recovery.
- Since release 0.10.0, rebooted voters count only if all voters answer, and [further evidence](recovery-evidence.md) can stop a recovery.
- This entry takes the voters as fixed. [membership-changes.md](membership-changes.md) has the rules for changing them.

## Why it is safe

Call an epoch *established* when every later query finds it or a higher one.

1. Terms enter an epoch only after a quorum reserved it. So a query finds an epoch at least as high as any in which the
   lost disk voted or acknowledged, and the member resumes above all of those terms. It cannot vote twice.
2. A reservation can itself be lost with a disk. But E+1 is reserved only after E is established (the write-back), so
   the member that forgot E+1 reserves at least E+1 in its own recovery.
3. An entry committed with the lost disk's help is on a majority. A majority plus one shares two members with it, and
   one has a good disk. That member acknowledged the entry before it was fenced, so the floor is at or above a log that
   holds the entry. By leader completeness, so does every log at or above the floor.

## The model checker

`internal/member/recovery/rejoin/model_*_test.go` drives the real `Machine` by breadth-first search.

- **Raft is abstract.** Each election appends one entry. A candidate or leader outlives its member, so its requests can
  arrive after any delay, and an entry counts as committed as soon as a majority has ever acknowledged it.
- **Safety**, in every state: no later leader lacks a committed entry, none is overwritten, one leader a term, no
  follower is behind its leader's record (the `tocommit out of range` panic), and a replaced store commits no new leader's entry.
- **Liveness**, from every state and for every set of members that is promised to serve: a fair schedule commits a new
  entry and recovers all of them. It includes an election, so it also exposes lost entries with `elections=0`.
- **Bounds.** `reboots` is of one member, at any step or between two writes of an `Output`. `powerLosses` is of all.
  `diskLosses` is a wipe, or a rollback with or without the witness, to the bootstrap or to one of `backups`. Polls
  and answers may always be lost. `delays` of them may also arrive at any later time, any number of times.
- **Reductions.** Members are sorted, parts of answers that can no longer matter are dropped, and states are stored as
  64-bit hashes. `atomic` makes the poll of a whole quorum one step, which omits the interleavings inside it.
- **Not modelled:** the driver's asynchronous writes, checkpoints and PreVote. `internal/member/recovery_test.go` runs the protocol on real Raft.

`go test ./internal/member/recovery/rejoin` covers about 72,000 states exhaustively, in 20 s with `-race` on two cores.
`go test ./internal/member/recovery/rejoin -timeout 0 -v -large` adds the following. No run found a violation.

| Members | Bounds | States |
|---|---|---|
| 3 | powerLosses=1, diskLosses=1, elections=1 | 64,206,997 |
| 3 | reboots=2, diskLosses=1, elections=1 | 12,534,122 |
| 3 | diskLosses=1, backups=1, elections=2, delays=1 | 4,913,372 |
| 3 | diskLosses=2, backups=1, elections=2 | 3,477,495 |
| 3 | reboots=1, diskLosses=1, elections=1, forces=1, atomic | 2,735,696 |
| 3 | reboots=1, elections=1, forces=2, atomic | 508,956 |
| 3 | diskLosses=2, elections=1, forces=1, extraBad=1, atomic | 456,536 |
| 3 | powerLosses=2, diskLosses=1, atomic | 345,754 |
| 3 | reboots=1, diskLosses=1, delays=1 | 300,877 |
| 5 | diskLosses=1, backups=1, elections=2, atomic | 12,975,028 |
| 5 | diskLosses=1, forces=1, atomic | 5,558,385 |
| 5 | reboots=1, diskLosses=1, elections=1, atomic | 2,737,114 |
| 5 | powerLosses=1, atomic | 1,157,601 |
| 5 | diskLosses=2, elections=1, extraBad=1, atomic | 749,885 |
| 5 | reboots=1, diskLosses=1 | 721,277 |
| 5 | diskLosses=1, elections=1 | 329,953 |
| 5 | reboots=2, diskLosses=1, atomic | 280,649 |

`extraBad` allows that many more empty disks at once. With `forces`, the fair schedule includes the operator.

It also runs 700,000 random schedules (87 million steps) with 3, 4 and 5 members, single polls and larger bounds: up to
5 reboots, 2 power losses, 4 disk losses, 6 elections, 2 delayed messages and 2 forced recoveries. They check safety at
every step and liveness at every 25th.

## Counterexamples

Each weakened protocol is a test that must fail. State counts are at the first violation, and vary a little with the workers' order.

| Variant | States | Schedule |
|---|---|---|
| Vote with any disk | 153 | B and C acknowledge x. C reboots with its backup, and elects A, which lacks x |
| Compare logs, but vote freely (no floor) | 183 | B and C acknowledge x. B is wiped, recovers, and elects A |
| 2 of 3 answers | 166 | B and C acknowledge x. C is rolled back, and takes its floor from A and itself |
| 3 of 5 answers | 1,465 | C, D and E acknowledge x. E is wiped, and takes its floor from A and B |
| Empty disks count as answers (5 members) | 1,835 | C, D and E acknowledge x. C and E are wiped, and make a quorum with A and B |
| The first floor is final | 9,536 | No progress: A's floor is an entry that only C holds, and C is wiped |
| Two undetected rollbacks (outside the fault model) | 8,453 | A and B acknowledge x, and both return with backups |
| No reservation before the fence (5 members) | scripted | E fences only A, and Raft spreads the term. A votes, is wiped, picks the same epoch, and votes again |
| No write-back (5 members) | scripted | E reboots until it is three epochs ahead. C and D each take its reservation and are wiped in turn. Then as above |

The last two were found by hand. They need dozens of steps, and 50,000 random schedules missed the first. They
show what the bounds above cannot reach, so the argument for safety matters as much as the search.

The search found two bugs in the first version of forced recovery, and none in automatic recovery:

- After 881 states, no progress. B forces a recovery, A joins it, and B is wiped. A now has a later generation and no log, and
  C refused to force because of it. Only a member that has a log can now be the better choice.
- After 58 states, no progress for A. It forces a recovery and reboots before anyone hears of it, and B and C carry on in
  the old store. Forcing again on A would have discarded their logs, with newer writes. The command is now refused when
  an undamaged majority holds another store (the operator empties A instead), or when automatic recovery has its quorum.

Reading the code found a third: the new store's epoch must exceed the founders' terms, not only their reservations.

## Forced recovery

`ForceRecover` runs on the member with the best log, once a majority answers, with empty disks if need be. It takes a new
store ID and a higher generation, and addresses the answering processes by nonce, because only they are known never to
have been in the new store. They keep their logs and take its position as their floor. A majority thereby leaves the
old store, which can elect no leader again. Any other member discards its log once an undamaged majority reports a higher generation.

## Wrong guesses

- That a recovered majority must stop Raft for a rejoin. Raising the term is an ordinary Raft step, so a member that dies
  halfway through its recovery leaves nothing to clean up.
- That answers need a flag for "has its witness". The asking member never has one, so the quorum is the same either way.
- That exhaustive search would reach 5 members with a power loss, a bad disk and an election together. Five concurrent
  recoveries alone take a million states with atomic polls. That combination is covered only by the random schedules.
