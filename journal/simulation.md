# Seeded simulation

## Problem
Tests on real processes run a few schedules a minute and cannot be replayed. Bugs that need a crash inside one sync or
one election need tens of thousands of schedules, and a way to see the same one again.

## Design
`internal/harness/simulation` runs the real replica, shards, servers and brokers on `internal/platform/event/simulated`. A seed selects the
configuration, the workload and the faults. `internal/harness/checker` judges the history. A panic, a fatal stop, or two digests
at one log index also fails the schedule. [docs/testing.md](../docs/testing.md#simulation) has the commands.

| Decision | Alternative | Reason |
|---|---|---|
| Clients are coroutines that speak the wire protocol | The real client | It uses sockets and goroutines, whose order no seed controls. The copy can drift: see bug 5 |
| Each schedule enables 2, 4, 8 or all fault kinds | All kinds always | A few kinds then repeat and overlap |
| Calls come in simultaneous bursts | A high steady rate | About 440 calls a schedule still race, and a schedule is cheap |
| A kill keeps unsynced writes; a power loss keeps none, all, or random sectors of the last | `CrashClone` with a percentage | It iterates over maps, so only 0 and 100 replay |
| A crash can happen before any file operation, the witness's included | Crashes between worker jobs | Bug 3 lies between two operations of one job |
| Progress is required once every member serves, which may take 20 s | A fixed wait | Healthy schedules end sooner |

## Bugs found
**1. One member led the same term twice, and a committed write was lost.** One schedule of the first 20,000. With
`AsyncStorageWrites`, etcd's Raft delays the candidate's own vote until its term is durable, but sends `MsgVote` at once.
The other votes can be a majority by themselves. A candidate with a slow disk won, replicated entries to some followers,
and crashed before its first sync. It restarted in the previous term, and campaigned for the same term again. Followers
without those entries repeated their votes. It then wrote different entries at the same term and index, which log
matching cannot detect. Members diverged. No disk damage is needed, and 3 members suffice.

Fix: vote requests wait in the append queue, so an election takes two syncs in series. Delaying only the responses was
rejected: a vote that was granted for unsynced entries could reach the restarted candidate, whose log is shorter.
Test: `TestLeaderHasDurableTerm`.

The fault "crash of a new leader" was then written to make this likely. Its first version found nothing in 3,000
schedules. The simulated network delivered a dead process's blocked frames once the partition healed, and a reset did not
lose frames, although its comment said so. With real losses and tighter timing, it found the bug in 5 of 2,000.

**2. A read looped until its deadline with a small node cache.** 3 of the first 200 schedules. Each node of a fetch reply
was evicted by the later ones, before the walk resumed, so the walk fetched it again. Fix: evict after the walks have
resumed, which exceeds the limit by one reply. Test: `TestReplyLargerThanTheCacheIsUsed`.

**3. An intact disk was declared rolled back, and recovery never finished.** 1 of 1,000. An I/O error or a crash between
creating the witness file and writing it left an empty file, which matches no log. With one really bad disk of three, no
undamaged majority remained. Fix: an empty file is no witness. Test: `TestInterruptedWitnessCreationIsNoRollback`.

**4. After an idle period, one lost attempt made a commit's outcome unknown.** 5 of the first 200, with a window of 32
records. A connection learned the log index only from its handshake and from commit replies. At peak, that index is below
the deduplication horizon after 52 idle seconds, so the retry was refused. Fix: `wire.Commit.MaxIndexAge`. The local
broker refuses a first attempt with an old index, at the cost of one local round trip.
Test: `TestCommitWithOldIndexIsNotForwarded`.

**5. A first read that failed after its first page ended the session's reading at Latest.** One schedule. The real
client had been fixed meanwhile, and the simulated one still had the old rule.

**6. A commit through a follower that was receiving a checkpoint ended as unknown.** Seeds 3686 and 9252 of 10,000 at
8150230, with a window of 32 records; the rule was `progress`. The follower forwarded the commit, and installing the
checkpoint failed its open calls. By the retry, the commit's index was below the horizon. Fix: such a follower refuses
commits, so the client knows that the attempt is in no log. Test: `TestCommitIsRefusedWhileFollowerGetsCheckpoint`.

## Mistakes in the simulation itself
- Canceling a barrier call during its `Confirm`, at the end of a schedule, looked like a lack of progress.
- A broker's power loss left its local clients' connections open, which a Unix socket cannot do.
- With the window of 32 records, a 50 ms attempt timeout gave unknown outcomes in a healed store (3 of 20,000), as the
  horizon rule allows. After healing, those schedules now use the real client's 2 s. No rule of the checker changed.
- A member that was killed during a checkpoint left a parked coroutine, which kept 4 MB of the schedule alive. A long run
  reached 73 GB. `runtime.AddCleanup` on the export cursor made it worse, since the coroutine refers to the cursor's
  owner. Every killed replica is now shut down at the end of the schedule, without network or disks.

## Deliberate faults
Schedules that fail with each:

| Fault | Failing | Rule that the history breaks |
|---|---|---|
| Acknowledge before sync | 163 of 500 | lost-write |
| Skip the token check | 456 of 500 | token |
| Skip deduplication | 365 of 500 | applied-twice |
| Vote with a rolled-back disk | 58 of 1,000 | lost-write |
| Serve Latest from a deposed leader | 25 of 1,000 | latest |
| Drop a fingerprint | 385 of 500 | snapshot, on the read path without audit |

Independent random faults were too weak for two of them. A rolled-back voter never lost a write in 200 schedules, until
one fault stopped a minority, rolled back a member of the majority and killed the rest. A deposed leader was caught in 3
of 500, because every client blocked on a commit to it. Clients now use short timeouts and change brokers during that fault.

## Result
After the fixes, seeds 0 to 23,999 passed: 12,000 with 3 voters and 12,000 with 5, in 432 s on 12 threads of a shared,
overloaded machine. This run preceded the change for the deposed leader. After it, seeds 100,000 to 109,999 passed too.

| Event | Schedules | Total |
|---|---|---|
| Election after the first | 22,935 | 108,979 |
| Checkpoint installed | 15,335 | 31,922 |
| Rejoin | 18,771 | 172,958 |
| Crash in a disk operation | 4,347 | 10,259 |
| Power loss of all members, one with a bad disk | 3,708 | 6,133 |
| Unknown outcome, applied | 17,339 | 81,212 |
| Unknown outcome, not applied | 18,912 | 110,226 |
| Barrier call released | 24,000 | 81,711 |

After the fix of bug 6, seeds 0 to 9,999 passed at c7f468e and again at c6f4c0c.

## Coverage in release 0.9.0

### What a schedule does

1. It draws a configuration: 3 voters for an even seed and 5 for an odd one, a learner, 1 to 3 levels of brokers, read
   paths and other broker options, cache sizes, delays and checkpoint thresholds. One store in five starts below feature level 6, and must serve nothing until its rise.
2. Seven clients run the workload of `internal/harness/checker`, and move between brokers. Three more watch, and one holds leases.
3. Overlapping faults hit members and brokers for 2 to 25 simulated seconds.
4. The faults heal. Every member must serve within 20 s, and every later call must succeed.
5. The history must pass every rule of the checker. Members must have equal digests at every log index.
   The store's ID may change only before the first election, and no client may see an earlier one.

| Target | Faults |
|---|---|
| Process | Kill, graceful stop, pause, clock jump, crash in a disk operation, crash of a new leader |
| Power | Loss at a minority or at all members: the witness is lost, and unsynced writes may be lost or torn |
| Network | Full and one-way partitions, blocked and slow links, connection resets |
| Disk | Slow, failing or full; a flipped bit, a truncated or deleted file; wiped, bootstrapped again or rolled back, with or without the witness |

At most one voter has a bad disk at a time, or a minority has empty ones. A bootstrapped disk counts as empty until its member serves.

### Other schedules

These tests run a fraction of the number that `-schedules` sets.

| Test | Fraction | What it adds |
|---|---|---|
| `TestMembershipChanges` | 1/10 | Two extra machines and a simulated operator. During the faults, the operator adds, promotes and removes members, transfers leadership, and abandons some requests. Removed members keep running, and must not report that they are healthy. At most one machine has a bad disk, and none if the store may shrink to one or two voters |
| `TestSpares` | 1/10 | The operator also adds spares, replaces members and denies certificates, while leaders promote spares within a second. No broker's roster may go back, and all must end with the current one |
| `TestInterruptedChanges` | 1/10 | The operator, and faults aimed at its changes. A leader that has proposed a change reaches only one or two members. Their syncs stall while the next leaders overwrite the change or commit it |
| `TestSchedulesWithBursts` | 1/50 | 146 more clients. Every 2 s, 140 of them commit through one broker, which fills its send window. The others read 65 to 600 keys at once |
| `TestSchedulesWithMemoryLimits` | 1/5 | Memory limits that move around the store's size, and aborted checkpoints and transfers. A refused commit must not apply, and the final limit must be the smallest voter's |
| `TestSchedulesWithRateLimit` | 1/10 | Clients of a restricted user, whose grants have a rate below their load |
| `TestSchedulesWithSlowMachines` | 1/5 | Slow parents, slow leaders, and two clients whose commits are staged in fragments. Members restart between the fragments, and a quarter of the schedules have the operator. The test fails unless the schedules exercise hedged reads and commits that win, changes of parent, handovers, appends that wait for congestion window, and staged commits that meet an election or a restart |

About 1 in 1,000 schedules with bursts fails `progress` without a bug. Its reduced send window holds a commit behind the last burst for over 2 s, and the retry is below its reduced deduplication horizon.

### Locks and followers

`TestSchedulesWithLocksAndFollowers` runs a tenth of the schedules, in about 3 s. It is a variant, so that the other tests' seeds stay as they were. Seeds 20 to 1,519 passed too.
Four contenders run the client's own wait, and two followers read a sequence and a value. A simulated client has one coroutine, so a contender renews its lease only while it holds the lock,
and a failed call's key expires with it. The goroutines with which the Go client joins and leaves the queue therefore run only in the fault runner.

| Deliberate fault | Seed that caught it | Rule |
|---|---|---|
| A contender takes the lock when its predecessor leaves, without a new listing | 12 | lock-exclusion |
| A sequence's follower takes the first page of a listing for all of it | 5 | snapshot |
