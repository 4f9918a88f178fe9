# The cluster file names the store's generation

## Problem

A restore or a forced recovery creates a second store, while disks and processes of the first may survive. Up to release 0.8.0, nodes inferred which one was later:
from a lineage of up to 32 store IDs, filled from `stores.log`, the witness directory, sibling directories and brokers, with revocable fences and a report that a voter serves.
Four rounds of fixes added about twenty journal entries, and three known issues remained, one of which lost commits.
The inference cannot be completed: for two restores of one backup, the disks are the same in both orders.

[A later entry](bootstrap-replacement.md) extends these rules to bootstraps.

## Rule

1. A restore or a forced recovery creates a store of a higher generation, and writes that to the cluster file once the store serves.
2. No node serves a store below the generation of its file, a broker none below one that it has adopted, and a member none below that of a current store on a voter that it dials.
3. A store is current on a member whose file names it, or whose process has served it after a restore or a forced recovery.
4. A member discards its log only for a higher generation that a majority holds, and a forced recovery continues the named generation or the store that the operator selects.
5. Both commands refuse while an undenied member certificate belongs to a machine that the file omits.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a store serve? | At once. The file only sets a minimum | Only after the file has reached the members. The command would wait for another tool, and a sole voter would need a copy after each reboot |
| What does the file name? | The generation | Also the store ID. A second bootstrap could then never serve, and equal generations are rare enough to leave to the operator |
| Which number? | The clock's milliseconds, or the highest known plus one | A counter. A disaster restore uses the copy of the file that was saved with the backup, whose counter is old. A counter also needs a reservation before each attempt |
| When is the file written? | After the store serves | Before the attempt. A refused attempt and a later, unrelated copy of the file would stop the healthy store |
| Whose word stops a member? | A voter that it dials, whose disk and file agree | Any disk of a higher generation: the model finds in 1 step that an interrupted attempt stops the live store, and a trial's disk does the same. Any file: one wrong file would stop all members |
| Which log does a repeated forced recovery continue? | A store without an elected leader has the origin of the log that it continues | The highest generation: the model finds a discarded commit in 4 steps |
| Stores of earlier releases | Generation 0 | Their count of forced recoveries, which a restore reset, or the length of their lineage, which has the gaps that caused the bugs. With either, a leftover can outrank the live store |
| Which machines are omitted? | Those with an undenied certificate for another name or address | The backup's members, which can be old and have no addresses. A list in the cluster file, which every change of members would have to maintain. Every empty member, which is all of them in a restore |
| How many may be omitted? | None without `--stopped` | A minority. Nothing records how many voters the old store had, and one machine can have been its only voter |
| When does a broker with an old file follow? | If the store has most members of its file | Always: a trial on a former member would capture it during an election. Never: 12,000 brokers would need the file before jobs could restart |

## Model checker

The model has a cluster file for each member, and a step that updates one. The administrator's file is always an old copy. It adds two properties:
no member counts as replaced unless a later store has committed, and none runs a store below its file's generation.

| Bounds, with 3 members | States |
|---|---|
| 1 reboot, 1 disk loss, 1 election, 1 forced recovery | 3,230,937 |
| 1 reboot, 1 election, 2 forced recoveries, 1 new file | 1,311,125 |
| 1 restore, 1 disk loss, 1 election, 1 forced recovery, 1 new file | 661,498 |
| 1 restore, 1 bootstrap, 1 election, 1 forced recovery, 1 new file | 154,196 |

400,000 random schedules with larger budgets, for 3 and 5 members, visited 44.7 million states without a violation.

It found one error in the design, in 9 steps. A member that its file had stopped still answered polls as an undamaged disk. With one rolled-back disk, it formed a majority
of the replaced store, which blocked the forced recovery of the current one. Exempting that majority from the refusal was not enough: the replaced store could still recover. Such a member now answers as damaged.
Brokers are not in the model, and simulated tests cover their rule. What they rely on is checked: with unchanged members, no leader that is elected after a later store
has committed can commit, whichever files are updated. So a broker that restarts with an old file finds no majority of the replaced store.

## Wrong guesses

Tests on real processes, with a cluster file for each machine, found these in the first version.

- A bootstrap took the generation of its file. With an old copy of the file, an old disk then outranked the new store, and a forced recovery discarded the running voters' logs.
  With equal generations, a broker returned to the first store. Each voter now proposes a generation from its clock, and the store takes the highest. Such a store stops no
  member unless a file names it, because a bootstrap does not check which machines it omits. Seconds became milliseconds, because a restore can follow within one.
- A starting broker also required most members of its file, and so refused the store that it had followed until its restart. Only a broker that has a store to lose requires that now.
- A forced recovery refused beside a majority of another store. That blocked its own repetition if the interrupted attempt had the longest log. The selection makes that refusal needless.
- A member kept the applied state of a discarded log until Raft started. As a founder, it announced that log's membership as the new store's, and current voters took themselves for removed.
  The data directory now clears all applied state before it discards a log. Clearing only the membership would have left the old keys in the status.
- No file names a bootstrap's generation, so one clock that was ahead outranked a later restore. A backup now holds its store's generation, in a field that earlier releases ignore.
  For another store's backup, only the clocks remain. A forced recovery therefore no longer takes a generation above the file's for a later store: the model finds in 9 steps that it continued the replaced one,
  and no violation in 798,618 states now. Strict equality would have refused to repeat an attempt that had elected a leader, so a direct successor counts too.
- A reload closed a broker's links, but left it answering from the replaced store.
- `--stopped` skipped a name that had any denial, so that the command could be repeated. It then denied nothing for a name that was replaced twice. It also changed the file beside a leader.

## Costs

- A member that a trial on a removed voter has stopped needs an ordinary recovery, because the fence is no longer revoked. That takes a trial with the live authority, whose file does not deny that member.
- A member that has restarted since a recovery stops no omitted machine until it has the new file, or has served again.
- A denied machine completes no handshake, so it never hears of the new store. If it runs after all, brokers with an old file can reach it.
- A member that missed a forced recovery of release 0.8.0 or earlier no longer joins by itself, and needs an empty data directory.
- Beside a running member of release 0.8.0, both commands refuse.
