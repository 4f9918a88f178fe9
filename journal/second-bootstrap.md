# A second bootstrap

`member bootstrap` created a witness, so a member that had lost its disk and was bootstrapped again voted at once. With a lagging
member it elected a leader that lacked acknowledged writes. The member that had them then stopped, and advised moving its data away.

| Option | Result |
|---|---|
| The command asks the peers | They may be paused or cut off, which is when the write is lost |
| The command creates no witness | The disk counts as undamaged. Two such members of five and two lagging ones are a recovery quorum. Every new store also starts with a fence |
| The same, and the disk is marked as damaged | The first checkpoint comes from today's cluster file and release. Its quota, feature level and Raft IDs may differ from the store's, and the leader would append to it |
| A provisional disk | Chosen |

Only the last was built. A provisional disk has term 0, so no format and no message changes. It is accepted once every other
member has answered this process with a disk that has seen no election. Otherwise it is discarded, and the member recovers as an empty one.

- A new store needs all its members once. A majority cannot do: a member that never started and one that was bootstrapped again look like two new ones.
- A member polls back before it answers. So whoever lets another start an election has that member's answer first, and a new store needs no recovery.
- Voters wait for learners too, since a learner may hold the only copy.
- If no member retains any trace of an election, nothing tells a second bootstrap from the first, and an empty store starts under the old ID.

The model checker starts from an accepted bootstrap, and does not cover these rules. The simulation does: it bootstraps half of its
emptied disks again. It counts a provisional disk as an empty one in its fault model.

A member cannot know whether it or the majority is wrong, so its advice is now to back up its directory first.

## A failure in the long run

Of 500 further schedules of `TestMembershipChanges`, seed 1211 failed the rule `progress`; it has no second bootstrap. Two commits ended as
unknown, past a deduplication window of 32 records, while their broker's parent waited for a checkpoint until 2.5 s after two slow disks had healed.
The probable cause is a slowed job that outlived its fault: the schedule waits for delayed frames (`drainTime`), but not for delayed jobs. The test is unchanged.
That was half of it: the member also [reported a wrong lag](promise-check.md#seed-1211).
