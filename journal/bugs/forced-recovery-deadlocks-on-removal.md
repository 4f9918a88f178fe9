# A forced recovery deadlocked if the log ended with a founder's removal

- **Found by:** a model testing `force-recover`. Release 0.7.0 has it too.
- **Symptom:** Three voters lost power during `member remove kv2`, and kv1 and kv2 were force-recovered. The store stayed down after kv3 returned, and refused further commands.
- **Cause:** A member does not append its own removal if that leaves two voters, so kv2 never reached its floor and stayed damaged.
  Its heartbeat responses kept kv1 the leader, and kv3 needed two undamaged voters to recover.
- **Fix:** A recovering member that drops its removal from the append of a current leader lowers its floor to the preceding entry.
  The floor must cover the entries that were committed with the member's acknowledgment. That leader's log has them all, and the member has acknowledged nothing from the removal on.
  kv3 then joins without another command, and commits the removal with kv1.
- **Cost:** None. As before, the store needs both remaining voters, so the command times out while kv3 is down.
- **Rejected on review:** Letting a founder append its removal. It would then commit later entries with kv1 alone, and leave two voters of which one is not in the store.
- **Test:** `TestForcedRecoveryCompletesPendingRemovalOfFounder`, with intact and empty disks. `TestModelNeedsFloorBeforeOwnRemoval` shows the deadlock in the model.

## With two voters

- **Symptom:** The log ended with the removal of its only holder, and the other disk was empty. The command timed out, and each repetition was refused with "the commit group has a leader".
- **Cause:** The empty founder became the sole voter before it had recovered. Such a member's recovery gets no ticks, so it kept the last tick's report of a leader.
- **Fix:** That change of the membership clears the report. The first command can still time out, and its repetition succeeds.
- **Test:** `TestForcedRecoveryCompletesPendingRemovalOfLogHolder`.

## Safety review

A second model reviewed both fixes, and found no way to lose a commit or to have two leaders commit.

- In catch-up the member's term is at least that of its fence. So a leader that passes the term check has every entry that the member's lost acknowledgments committed.
  Those entries precede the removal: no follower appends its own, and a leader hands over instead of proposing it. The recovered member is then like a follower that lags.
- Clearing `hasLeader` gives the value that a tick or a restart would. It changes no vote or floor, and `force-recover` still compares the logs. The model always runs with `hasLeader` false.

In the model, an append with the member's removal now raises its term and calls the real `ObserveOwnRemoval`, even if the log lacks the preceding entry.
Founders now survive a change of the membership, so that a scenario can have forced recoveries and one change. No search found a violation:

| Members | Bounds | States | Steps that lower a floor |
|---|---|---|---|
| 3 | changes=1, diskLosses=1, elections=1, atomic (in CI) | 97,966 | 8,390 |
| 3 | changes=1, diskLosses=1, elections=1 | 314,707 | 29,963 |
| 3 | changes=1, diskLosses=1, elections=2, atomic (`-large`) | 3,523,207 | 537,902 |
| 3 | changes=1, diskLosses=2, elections=1, atomic | 498,563 | 32,590 |
| 3 | changes=1, diskLosses=1, backups=1, elections=1, atomic | 205,885 | 9,000 |
| 3 | changes=1, diskLosses=1, reboots=1, elections=1, atomic | 2,763,134 | 243,877 |
| 3 | changes=1, powerLosses=1, elections=1, atomic | 229,335 | 6,712 |
| 3 | changes=1, forces=1, elections=1, atomic (`-large`) | 371,300 | 14,868 |
| 2 and a learner | changes=2, diskLosses=1, backups=1, elections=1, atomic (`-large`) | 2,185,597 | 52,972 |
| 3 or 4 | 110,000 random schedules with changes, 60,000 of them with a budget of forced recoveries | 8,945,469 | 4,456 |

With the first row's bounds, each planted defect overwrites a committed entry: a floor of zero and a floor one entry too low after 16,725 states,
and a floor from a deposed leader's append after 43,463. The last two run only with `-large`. The additions to CI take about 13 s under `-race` on 4 cores.

Not covered:

- Exhaustive searches with a change, a forced recovery, an election and either a disk loss or a power loss timed out, after 130 s and 20 s.
  Without such a loss, the search with a forced recovery does not detect a floor of zero, so that row is weak evidence.
- With changes, the model requires progress only if majorities are undamaged. So a script shows the deadlock, and the search does not.
- The model has no sole voter and no forced upgrade, and has its own copy of the term check in `limitRecoveryFloor`.
