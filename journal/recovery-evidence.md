# Evidence of a lost commit

## Problem

With two bad disks of three, one of them an unverified old copy, a recovery resumed under the same store ID and assigned versions again. That was a stated limit, on the ground that the voters cannot tell.
Models then showed six histories in which some member could. And when the good copy returned, it was the one that stopped.

Two requirements bound every rule. A power loss of all members, which may tear each one's last write, needs no operator. Neither does one bad disk.

## Rules

| Evidence | Rule | Why no good disk is accused |
|---|---|---|
| A voter that has not answered | Unverified disks count only if all voters answer | It only waits |
| A peer records a later recovery of this member | The disk is damaged | A member announces its recovery only once its own disk holds it |
| A dropped last frame | Beside a damaged disk, one such disk does not count | It can be: see the costs |
| A commit index on a learner, in a corrupt directory, or beside the witness | The floor is at least that entry. The voters persist it | Every later leader holds a committed entry |
| An applied entry or timeline that conflicts with the leader's, or a broker's proof | Every member halts, durably | Both sides are committed |

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which position of a learner or a corrupt log bounds the floor? | Its commit index | The end of its log. After a power loss under load, a leader's log usually ends in entries that nobody else has, so one corrupt checkpoint would need an operator. The files are retained instead |
| What happens below that position? | The floor rises, and the recovery waits | A halt. Answers can be 2.5 s old, so a newer commit index is no proof. A raised floor is always true, and a voter's current disk still ends the wait |
| Is that bound persisted? | Yes, on every voter | Only in the answers. The remedy begins with stopping the learner, which would have resumed the store |
| How long is the fifth voter awaited? | Without limit | 2 minutes, after which the loss is as silent as before |
| Do two dropped frames stop a recovery? | No. A frame is repaired if clearing its padding or inverting one bit restores its checksums | Yes, which makes a power loss during large commits need an operator |
| Does a halted member exit? | No. It polls its peers, which spreads the halt, and can be forced | A marker file and an exit, as for a differing digest. One lost message would leave the wrong history serving |
| Do the founders of a forced store keep their logs after a halt? | No | Yes, as otherwise. Raft never overwrites a committed entry, so the conflict would halt the new store |
| Where is the evidence stored and sent? | In flags and fields that release 0.9.0 parses and drops | New fields, which it would take for corruption after a downgrade |
| Where does the witness keep the commit index? | In a second file | In its record, which release 0.9.0 would take for a rollback |

## The model checker

`model_evidence_test.go` adds an emptied disk beside a rolled-back one of three, with each kind of evidence. Each scenario passes, and fails with its evidence ignored. It also requires that no good disk is marked as damaged.

| Evidence | States |
|---|---|
| Dropped frames | 565 |
| Recovery epochs, with one reboot | 57,294 |
| A learner's commits | 52,218 |
| A corrupt directory's commits | 1,941 |
| None needed: two rolled-back disks of five | 16,151 |

With a backup and an election, the first two have 62,245 and 8,539,056 states. The search with a learner and an election was stopped at 9 GB.
Each also has random schedules with single polls, reboots, a power loss and six elections. 5,000 schedules of each of the 21 random scenarios passed. The earlier large searches were not repeated.

The fair schedule now elects the oldest log first, and checks safety after its commit. Before, it found a lost entry only if a log that held it was overwritten, and one defect was detected only by the luck of a hash order.
Not modelled: the halt, and the order of a member's own write and its announcement. `internal/member/lostcommit_test.go` runs those on real Raft.

## Wrong guesses

- That the return of either bad disk's current volume ends the wait. The one that an old copy stood in for lacks that copy's attempt to recover, so it counts as damaged. Beside an empty disk, that needs a forced recovery, which keeps its commits.
- That comparing appends finds every conflict. Once the leader had compacted its log, its checkpoint replaced the good copy without an error. The checkpoint's timelines are now compared too.

## Costs and limits

- After a power loss, five voters need all five, not four. So do two reboots beside a dead voter. An empty member at the dead one's address ends the wait.
- A power loss that destroys one of three disks and tears another's last write needs `force-recover`.
- A member that once ran without its volume makes that volume count as a bad disk, until it has recovered.
- A recovery has one more sync in sequence. Each log sync has one more write to the witness directory: an append of 200 bytes on tmpfs takes 7.1 to 7.7 µs, against 5.7 to 6.0 µs before (three alternating runs on a busy machine). That includes the copy for the direct write.
- A corrupt directory's commit [halts no store](bugs/corrupt-member-halts-nothing.md) whose voters have all compacted that index.
- Timelines reach back 64 leaders. A checkpoint or a forced recovery is not compared with an older version.
- If both histories have an entry of the same term at the member's applied index, only their digests differ. That member then stops alone, and keeps its directory.
