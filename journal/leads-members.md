# Verdicts on leads about members' memory and cost

A model gave these on the code of release 0.10.0. *Tried* means that it ran something, with three members and their brokers on four cores of a shared machine, once unless it says otherwise.
*Read* means that the verdict comes from the code or the journal alone.

## The cost of commands

| Suspicion | Verdict |
|---|---|
| Appends to inline values are undercharged | Fixed: [they took twice their estimate](bugs/inline-appends-undercounted.md). Neither the restart of 15 s nor the ended lease reproduced |
| A flood of copies of 1 KiB keys replays slowly under 1 GiB | Fixed from level 8: [the garbage collector was the cause](bugs/opening-heap-limit-slows-restart.md) |
| One commit of conditions on absent keys holds the members for 2 s | Fixed from level 8: [another user waits 0.5 s](bugs/absent-key-conditions-undercounted.md) |
| Commits of 99,000 deep prefix deletions end a lease of 5 s | Fixed in part: [they are paced](bugs/deep-prefix-deletions-slow-restart.md), and another user waits 1.1 s in place of 2.7 s. No lease ended in either run. One such commit still takes a second |
| Prefix conditions over inline values are undercharged | Fixed: [it reproduced](bugs/prefix-conditions-of-many-users-end-leases.md) |
| Other shapes are undercharged | Tried: [writes among keys of 1 KiB are](command-cost.md#time-for-each-estimated-unit), and that is open |
| Copies of 128 keys are free, and delay others | Fixed: [they count in the backlog](bugs/small-copies-crash-members.md) |
| Refused costly commits have no queue, and users with full access share a backlog | Read: both true, by [design](command-cost.md#design). In floods of 2,000 callers, thousands of that user's calls reached the end of the run unsent. No call of another user failed |
| Commits of 16 MiB time out beside costly small ones | Not examined |
| A mix of long prefixes and range deletions restarts in 11 s | Tried only in the benchmark: prefixes of 1 KiB take 1.4 times their estimate, and range deletions 1.7 times. Both count more than when that was seen |
| A lease ended in a mixed load with kills; a restarted member was unreachable for 10 s; processes on two cores stalled | Not examined. All were under 1 GiB, where the slow replay above is a likely cause of the second |
| A paused follower executes 256 entries of large copies before a build; a replay and `backup --data-dir` count 128 B for any write | Fixed: [batches end by their cost](bugs/replayed-copies-exhaust-memory.md). `TestAmplification`, `TestCrashLoopEndsDuringUpgrade` |
| A follower's backlog is in log bytes | Fixed: `TestFollowersAcknowledgeMovesOnlyAsTheyApplyThem` |
| The log for an absent member can hold 2 GiB of moves | Fixed: `TestMovesStartCheckpointsAndEndTheLogOfAnAbsentMember` |
| Each move rounds its names up to 8 B, so many claims return under 16 KiB of them | Read: true. The counts stay right, and a short `Keys` is documented. queues.md now states the rounding |

## Serving loops

| Suspicion | Verdict |
|---|---|
| An exact read repeats a batch's copies on a serving loop | Fixed: [a worker does, in segments](bugs/exact-reads-after-large-copy-stall-members.md) |
| Watches from unpublished versions evict adopted pins | Fixed, with the same change: their pins are transient |
| A prefix deletion under many watches copies all keys in one callback | Fixed: [a batch collects at most 4 MiB](bugs/nested-watches-crash-members.md) |
| Each written key is hashed for each size of a watched prefix | Fixed: a [radix tree](bounded-callbacks.md#watches) finds the feeds |
| A scrape of `/metrics` takes seconds beside large commits | Read: it measures the member's lag, which waits for the apply, for at most 2 s. It waits at most 3 s for the loops |

## Memory

| Suspicion | Verdict |
|---|---|
| A lease can expire while commits wait for memory | Fixed: [it reproduced in the simulated cluster](bugs/stalled-apply-expires-leases.md) |
| A member with too many leases dies without the documented message | Fixed for a start: [it reproduced](bugs/leases-beyond-memory-crash-without-message.md) |
| Large commits crash a member of 1 GiB | Fixed in part: [the margin under an rlimit is small](bugs/large-commits-beside-full-results-crash-member.md) |
| A transfer or a backup makes the local checkpoint stall all commits | Read: under a limit of the kernel, the older export is now aborted first, and a required checkpoint advances in steps (`TestShortageAdvancesRequiredExportInSteps`). Under `--memory-limit` the oldest export stays while the machine has room, and commits wait for one step of each newer required export at each shortage |
| From 6 GiB on the spare is a third of the quota, so transfers are aborted sooner | Read: true. But the second attempt [is not aborted](bugs/voter-never-rejoins-under-overwrites.md) |
| After aborted transfers, fragmentation lowers the quota for a second | Read: it still can. Growth is then refused with the documented message, and the governor collects garbage every 5 s while that lasts |
| A shortage aborts a backup; a voter with a link slower than the log falls behind again | Read: both true. The first exits with 75, as documented. The second cannot keep up unless all commits slow to its link |
| A member exits as an outgrown learner, as an overfull voter, or below 1 GiB | Read: all three remain, and [memory.md](../docs/memory.md#if-the-data-does-not-fit) has their remedies. `memory-overfull-follower-cannot-catch-up` passes |
| A backup, a checkpoint and full overwrites hold three trees | Not examined |

## Checkpoints and scale

| Suspicion | Verdict |
|---|---|
| A member that is loading a checkpoint leads | Fixed: [it hands over](bugs/loading-member-leads.md) |
| An installation deletes the old checkpoint before its last acknowledgment | Read: still true. The timeout is 30 s, which steps of 8 MiB reach at 24 GiB with syncs of 10 ms. The installation completes anyway, but the leader may have dropped the log after it |
| A checkpoint's files can reach four times the data | Read: for one range, 4.5 times. Its limit on changes is pseudorandom, so many ranges under uniform writes average about 2.9 times after the deletion of half the data |
| An unmounted volume is taken for an empty directory | Fixed: [both](bugs/remounted-volumes-lose-store.md) [cases](bugs/empty-member-writes-to-bare-mount-point.md) |
| With one of three voters down, a divergence stops nobody | Fixed: [the two form no majority](bugs/two-diverged-members-keep-serving.md) |
| After a power loss with 35M keys, commits took 34 s | Not examined: it needs many machines, and [was not repeated](scale-0.10.0.md) |
| Release 0.9.0 was slower than 0.8.0, and a mass expiry delays later deadlines | Read: [this release's figures](performance-0.10.0.md) compare only with 0.9.0. The delay of 15 s remains, and is [documented](../docs/operation-costs.md) |
| The runs at scale were short, with 30M of 200M keys | Read: [they now reach 50M](../docs/scale.md). No run has had 200M |
