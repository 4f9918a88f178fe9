# An announcement committed the wrong entry

A member without a leader commits a membership change when a peer announces it. It compared the change's term with the
durable log, and then stepped a heartbeat, which commits an index without looking at its term. Raft's log is the durable one
plus unsynced entries. If a sync stalled while another leader overwrote the change, the heartbeat committed that leader's
entries, or panicked if they were fewer.

| Option | Result |
|---|---|
| Compare with `unappliedLog` too | Not built. That is as old as the last Ready, so it is one more copy that must be current |
| Wait until no write is queued | Not built. The same objection |
| Step an empty `MsgApp` with the change's index and term | Chosen. Raft compares and commits in one step, on its own log |

The member may still be in the term of a deposed leader, and Raft then acknowledges its commit index to that leader. That cannot
complete a majority: the voters that elected the successor lacked the deposed leader's entry, and left its term before any announcement.

## Why the digests missed it

Digests are compared at equal indexes: every 256th, and the newest. A member with a wrong committed entry rejects every later
append, so it stays at an index that the others have passed and have no digest for. The digest covers neither the term nor the members, either.

Every append names the term of the entry before it, and the leader's commit index. A member now stops if that entry is committed,
is at its applied index, and has another term. This needs no new field. It also leaves the file `DIVERGED`, because a supervisor restarts it
every 2 s and it would serve until the next append. Removing the witness would also prevent that, at the cost of an election for each restart.

## Why the simulation missed it

The case needs three leaders in a row, two of which reach only one member, during one change and one stalled sync.
`leaderChurn` starts its partitions when a leader proposes a change, and draws the members, the number of leaders and the stalls.
With the old heartbeat (`commit-announced-index`), 3 of 100 schedules failed when any election could start a sequence, and 12 of 100 when
only a change could and the minority was drawn from current members. One of the 12 is the panic. With the fix, 150 of 150 pass.

## Audit of the other places

| Place | Effect on Raft | Why it is safe |
|---|---|---|
| `performOutput` | Forges `MsgForgetLeader` with a term | It only raises the term. Answers to polls report the durable one |
| `startTransfer` | Replaces the snapshot by a later one | Applied state is committed, and a change of term aborts the transfer |
| `offerReception` | Delays `MsgSnap` | Raft checks the term and its log when the message is stepped |
| `dropOwnRemoval` | Truncates an append | Raft bounds the commit index and the acknowledgment by the last entry that it got |
| `startAppend` | Skips entries that a later message overwrites | The disk ends as it would after both writes, and responses follow the sync |
| `completeAppend` | Rebuilds an append from copies of batches | A checksum covers the result |
| `drainReady`, `deferAppend`, `holdAppend` | Delay vote requests and appends | The network may do the same |
| `send`, `admitAppend`, `admitAcknowledgment`, `isAdmitted`, `isReplyToEarlierTerm`, `handleRaft` | Drop messages | Likewise, and the sender repeats them |
| `proposeChange` | Raft replaces a premature change by an empty entry | **It was not.** See below |

`hasPendingChange` had the same kind of fault: it read a copy of Raft's state. A build ends at each sampled index, so the applied state
could be in the leader's term before Raft was told. A change that was proposed then became an empty entry, and stayed pending until
the next election. The check now uses the entries that Raft was told of.
