# Promise check of 0.9.0: operations

## Method

Unchanged processes, each with its own network namespace and cluster file. In the runs with power losses, each member also had its own ext4 image, whose shutdown dropped unsynced writes.
Clients on each broker recorded transactions, Latest and eventual reads, watches, leases and barriers. A checker compared the record with the final listing, and caught 7 planted violations.
A second one checked access around `job start` and `job end`, and caught 3. The cores were shared, so no run measures speed.

## Runs

| Trial | Counts | Result |
|---|---|---|
| A second fault during a swap: kill, pause, partition, power loss, empty or old disk. 3 or 5 voters, 1 or 2 spares | 7 runs, 179 swaps, 335,775 commits | Passed |
| `member replace` under faults, interrupted and repeated, with a file for only the new member | 79 replacements, 130,470 commits, and a third run | Two runs passed. The third ended at find 5, without a check of its record |
| A flapping voter, a paused spare, frozen disks, one broken link, an empty member at a dead address | 2 runs | Passed |
| The default delay, with a handover and a restart of the leader | 1 run | Promotion after 64 s |
| Forced recovery and restore after a swap; saved rosters after a restore, its undoing, a second bootstrap, other machines and a new CA | 8 runs | No broker committed to a replaced store |
| Denials after checkpoints, power loss, new disks and a forced recovery | 2 runs | Kept. After a restore they come only from the members' files, which the runbook copies |
| Grants of a leaf's users, under reloads that reshape the tree, partitions and parents of 0.8.0 | 19,045 jobs | Passed |
| Rates across brokers and leaders, with Redis pipelines and brokers of 0.8.0 | 6 runs | Find 2. No refused write was applied |
| Rolling upgrade from 0.8.0, with a downgrade and the new commands | 3 runs | Finds 3 and 4 |
| `init` with racks, `topology`, `top`, `job inspect`, and bad input | 22 calls of `init`, 1 cluster of 7 brokers | Passed |

## Finds

1. **Two leaders under one store ID.** After two swaps, the first three voters returned in a partition: one stale, one empty and one rolled back without a witness. They recovered their old membership,
   and 1,376 acknowledged writes were lost. Release 0.8.0 loses writes in the same way after a manual replacement without a copy of the file.
   With "rejoin: await the learners if a rolled-back and a damaged disk may hide a change", both trials with earlier spares pass. **Writes are still lost if the successor was added after the stale voter failed**,
   by `member replace` or as a spare. The fault model now excludes that. After `member replace`, a copy of the cluster file to the members prevents it.
2. **Large commits exceeded a rate** five times, once for each member, if their first key was under another grant. And 5% of a limited user's admitted commits had an unknown outcome without a fault. Both passed after the fix.
3. **`cert deny` reported success while relays of 0.8.0 accepted the certificate**, and `member replace` left such brokers without a parent. The commands now name those brokers.
4. **The advised copy then stopped brokers of 0.8.0** from reloading or starting, if the file had a spare. `member add --spare` now refuses in that state.
5. **An interrupted `member replace` leaves the old member as a spare.** If another failure promotes it, the repeated command is refused. `member remove --deny` completes the replacement. Not fixed at this check.

Smaller, and still present:

- At a rate of 4 on 8 brokers, 21 to 33 commits passed in 10 s, while others timed out.
- Without a majority, `status` counted a stale spare: "1 of 4 voters". After a swap, `force-recover` counted "1 of 3 voters" while two ran.
