# Independent check of the promises

The check was done by a model that wrote none of the product, its checker or its fault runner. `test/promises` shares no
code with `internal/harness/checker` or `internal/harness/faults`. Repeat it with:

```sh
go test ./test/promises -audit -parallel 3 -timeout 30m
```

All timings here come from a shared 32-core machine with a load average of 20 to 170.

## Method

Each transaction also appends one byte to a marker key of its own. The final listing of the markers tells whether, how
often and at which version each was applied, whatever its caller was told. Replaying the applied commits gives the state
of every key at every version, and each reply is compared with that. Sessions track their own lower bound, and do not
trust `Session.Token`.

A run has 3 or 5 members, 7 brokers three levels deep, and 25 s of faults: kill, SIGTERM, pause, isolation of a member
from its peers but not from its brokers, loss of the majority, reboot of all members, and a wiped or rolled-back disk with
and without the witness. Brokers are killed and paused meanwhile. Timeouts range from 3 ms to 4 s.

| Promise | Check |
|---|---|
| An acknowledged write survives, at the version of its token | `lost-write` |
| At most once across retries; not at all after any error but `ErrOutcomeUnknown` | `applied-twice`, `applied-after-refusal` |
| Commits are linearizable; versions are gap-free and totally ordered | `commit-order`, `version-gap`. The second is exact only in the half of the runs without leases |
| Transactions are atomic; conditions and sums are right | `ignored-condition`, `false-condition`, `sum`, `snapshot` |
| A read, multi-key read or listing is one snapshot; absent differs from empty; `ModifiedVersion` is right | `snapshot` |
| Sessions never go back, across brokers, `Restore`, session files and Redis reconnects; handed tokens; exact versions | `token` |
| Latest, a new session's first read, MaxStaleness | `real-time` |
| Errors and exit statuses have their documented class, and come on time | `error-kind`, `deadline` |
| A barrier releases nobody early, covers earlier writes, and keeps its round across timeouts | `runBarrierRounds` |
| Watch batches are ordered, each is one snapshot, and the last change arrives, even after a 12 s stall | `runWatch`, with `token` and `snapshot` |
| `Follow` has no gap or repetition | `runFollow`, with `snapshot` |
| Leases and TTLs never end early, and do end | `runLeases`, `waitForLeaseExpiry` |
| Faults only delay an `exec` job, and its keys are deleted | `runJobs` |
| Members recover by themselves and agree; every broker serves afterwards | `checkFinalState` |
| A greedy client starves nobody; service is normal 2 s after overload | `TestGreedyClientDoesNotStarveAnother` |

The audit caught each of the four deliberate bugs that it was run with: `skip-token-check`, `drop-fingerprint`,
`skip-deduplication` and `stale-leader-latest`.

Only the other suites check these: size limits and the quota, TLS roles, permissions, forced recovery, one-way
partitions, loss of unsynced writes, clock jumps, `WatchAfter`, and the Redis commands other than a transaction of `SET`
and `APPEND` and `ROOTCAST.READ`. Nothing checks the documented capacities, such as 35,000 watches a broker.

## Findings

No fault run showed a wrong value, a stale read or a lost write. After the fixes, at c2af6b7, seeds 1 to 20 passed with
124,597 commits, 323,648 reads and 140 member faults. So did all 15 greedy loads: the other client's slowest call took
1.3 s, and the longest recovery 0.5 s. Those loads are closed loops of up to 30,000 callers, not a measured multiple of capacity.

| Finding | Cause | Fix and test |
|---|---|---|
| A leader without acknowledged commits was elected after two detected rollbacks, if each member's first start was interrupted | `storage.Open` deleted the witness, and the damage was recorded only after the checkpoint had loaded | Open overwrites the witness with a position that matches nothing. The member marks its disk, and then deletes it. Marking earlier alone would leave a window. `TestDetectedRollbackSurvivesInterruptedStart` |
| A listing that had yielded nothing failed with the final `ErrSnapshotExpired` when a member restarted | It could restart only until its pin, not during the transfer of its first large values. `internal/harness/checker` allows expiry for every listing | `TestListRestartsIfItsFirstValueExpires`. After the first entry, expiry remains possible, and the documentation now says so |
| 32 concurrent reads of 10,000 values of 2 KB took a leaf off the tree for 20 s, and failed all its clients' calls | Requests were charged for their own size, not their replies'. Each lookup grew one buffer to 14 MB, while its items kept every smaller copy alive | Wide reads queue for a budget of keys, lookups use blocks, and the reply is allocated once. `TestWideReadsAreFetchedInTurn` |
| When 32 ranks of one node each read 10 MB, more than half had no answer after 30 s | All replies were queued at once. The transport closed connections to bound its output, and their retries did the same | Wide reads also wait for unwritten replies: 2.5 s for all. `TestWideReadsWaitForUnwrittenReplies`, `TestRanksOfOneNodeCompleteLargeReads` |
| One commit of 100,000 appends to a key stalled every commit for 2.5 s | Each append copied and hashed a chunk | A commit's appends are merged by key: 0.1 s. `TestMergedAppendsWriteTheSameTree` |
| 130 barriers of the largest size made the store refuse every other barrier | One byte limit, first come, first served | A round may take a quarter of the free bytes. `TestLargeRoundsLeaveRoomForSmallerOnes` |
| A large commit could be applied in the store that had just replaced its own (found by reading, and shown on the wire protocol) | A broker sends on its second link before the Welcome | The server refuses a second link that names another store. `TestCommitOnLinkToAnotherStoreIsNotProposed` |

The first guess about the wide reads was wrong. The queue alone changed nothing: the other client's calls still failed, and
recovery took 17 s. A profile showed the leaf's loop in `growslice`, under its memory limit. The buffer changes were
measured only together with the queue: the other client's slowest call then took 0.6 s.

Four sentences of `docs/consistency.md` promised too much: that only a slow consumer loses a pin, that the wall clock is
never read (TLS reads it), that every corrupt disk is detected (the end of the log, after a reboot, is not), and that
damaged members always recover by themselves (a majority of them needs `force-recover`).

Fixed after the check: about 19,000 key waits from one connection reduced another client's `WaitForKey` to polling, and
one connection could open all 131,072 barrier rounds. Each now has a share (`TestGreedyKeyWaitsLeaveRoomForOthers`,
`TestOneClientCannotOpenEveryBarrierRound`). So do pins (`TestOneClientCannotTakeEveryPin`).

Still open. None gives a wrong answer or breaks a documented promise:

- Shares are for each connection, so several connections together can still fill a table.
- Prefix deletions between the appends of one commit prevent their merging, and appends to distinct large values each copy a chunk.
- A wide reply shares the link with other clients' replies, and delays them by its transfer. Wide reads of an exact
  version, or with `--read-path tree`, do not queue.

## Failures that other stores have had

Tests without a package are in `test/promises`, and were written for this check.

| Scenario | Tests |
|---|---|
| A commit through a deep broker returns an older version than its own | e2e `TestHandedTokenIsHonoredOnEveryBroker`; the audit |
| A restarted, isolated node answers stale reads with no data | e2e `TestIsolatedEmptyBrokerRefusesEventualReads` |
| A member answers while it replays its log | `TestRestartedMemberServesNothingBeforeItsReplay`; member `TestSoleVoterConfirmsOnlyAfterReplay` |
| A restarted client reads a lagging cache | e2e `TestFreshnessModesWithoutAToken`; the audit |
| History is replaced, and watchers keep old data | e2e `TestForcedRecoveryEndsWatchesAndLeases`. There is no restore yet |
| A kill separates the applied index from the data | e2e `TestWritesSurviveCrashOfAllMembersUnderLoad`; storage `TestCrashAtEveryOperation`; member `TestDivergedMemberStops` |
| A progress notice overtakes events | e2e `TestWatchLosesNothingAcrossFailures`; the audit |
| Stalled watchers exhaust memory | e2e `TestStalledWatcherResumesWithoutHistory`; broker `TestWatchesHaveTheirOwnBudget` |
| Every change wakes every watcher | broker `TestWatchWakesOnlyAffectedWatchers`, on the wire protocol, since a client cannot see wakeups |
| An oversized listing is retried forever | e2e `TestPagedListingComesFromOneSnapshot`, `TestOversizedInputIsAFinalError` |
| A commit falls between reading the root and subscribing | `TestJobPatterns/commit_during_a_subscription` |
| A replayed transaction appends twice | faults `TestSeeds`, `TestMutations`; the audit |
| One huge transaction stalls the store | `TestJobPatterns/calls_beside_a_huge_operation`; `TestGreedyClientDoesNotStarveAnother` |
| Each write rewrites a large directory | `TestJobPatterns/write_to_a_large_directory`; e2e `TestLaggingMemberCatchesUpFromCheckpoint` bounds the disk |
| A checkpoint refers to missing data | `TestMemberWithMissingDataIsRepairedBeforeItVotes/missing_checkpoint_part` |
| A full disk fails silently, or leaves two leaders | `TestFullDiskCostsLeadershipAndNoWrite` |
| Restarted ranks read the previous attempt's addresses | `TestJobPatterns/restarted_job` |
| Start-up fails past 1,500 ranks | `TestJobPatterns/connection_storm`, with 2,000 connections |
| A member with a hole in its log becomes leader | `TestMemberWithMissingDataIsRepairedBeforeItVotes/hole_in_the_log` |

## Review of changed tests

The commits that modified a test, the checker or a harness were reviewed. These change a limit, a timing or an assertion:

| Change | As strict? |
|---|---|
| e2e checkpoint catch-up: data and size bound doubled, before its first commit | Yes for catch-up: the bound is still a third of the data, and the log must report an installed checkpoint. The absolute bound on the disk is twice as loose |
| member `TestSoleVoterConfirmsOnlyAfterReplay` waits until the member serves (f116766) | Yes: it still fails without the guard in `canReadIndex` |
| member random faults: up to 3 s between faults instead of 1 s (f116766), and 4 seeds instead of 12 (c4e1a64) | No, but it hides nothing: 24 seeds pass with the old interval. It gained disk faults |
| tree model: at most 1,200 keys instead of 6,000 (fc0ea4a) | No, but the package passes with the old sizes |
| transport `TestStalledLargeFrameIsClosed` sends 2 KiB instead of 3 bytes (423df7b) | It follows a changed rule: a connection that holds less than 2 KiB is no longer timed. The count of connections bounds those |
| cache test calls `Trim` (ee6eacc); pin count 8 (f9ae871); lease deadline read one entry later (ae31faf) | Yes |
| e2e `TestStalledWatcherResumesWithoutHistory` waits for the history to expire instead of restarting the members (d488198) | Yes, and stricter: it now proves that the version is gone |
| simulation: the real 2 s attempt timeout after healing, with a 32-record deduplication window (3f6e696) | Weaker for progress in those schedules, and right: the old timeout demanded what the horizon rule does not promise. No safety rule changed |
| simulation: the end cancels only arrivals; a broker's power loss closes its local connections (9c4702e) | Yes. A Unix socket cannot outlive its peer silently, and pauses still cover silence |
| simulation and client: a failed first read leaves the session at Latest (1e1ace3, d46fbac) | Yes: the product was fixed, and no rule changed. The audit's own rule agrees |
| a follower drops ReadIndex requests (66b55c5) | A product fix with a new test. Dropping is safe, since the sender retries |
| faults `TestMutations`: up to five attempts, with a shorter recovery timeout (b7cc049) | Yes. It requires a violation of one named rule, so a retry cannot hide a product bug. It shows that a bug can be caught, not how often |
| checker: watches and leases (e92ba62) | Yes, except that `version-gap` now allows one unobserved version for each lease that may have expired, which no client can avoid |

Two tests of this check were corrected after their own failures. The checkpoint test removed the files of an unfinished
checkpoint, which is no damage; it now waits for a finished one. The audit's worker crashed on an eventual listing of
version 0, which is rightly empty.

## Second check

Another model, which wrote none of the product or of this check, repeated it on the last commits. No test was rerun after a failure, since none failed.

| Commit | Run | Result |
|---|---|---|
| df22df4 | Fault audit, seeds 1 to 20 | Passed: 119,898 commits, 311,285 reads, 138 member faults |
| df22df4 | 15 greedy loads, at a load average of about 25 | Passed: the other client's slowest call took 0.58 s, and the longest recovery 0.29 s |
| df22df4 | The package's other tests | Passed. The 32 reads of 10 MB took 2.0 s |
| 78f32df, which adds c7f468e | Fault audit, seeds 1 to 8 | Passed: 57,438 commits, 150,655 reads, 57 member faults |
| c6f4c0c | Fault audit, seeds 1 to 8, the greedy loads and the other tests | Passed |

It also read the last product changes for wrong answers, lost data, deadlocks and unbounded tables, and found none.

| Change | Verdict |
|---|---|
| Shares for key waits and barriers (5e4afae) | Correct: every counter is released when the backend answers. Shares belong to connections, so eight connections can still open every round |
| A retry takes over an open commit (e31dee9) | Correct: the earlier attempt has already made the client uncertain, so a refusal cannot be reported as "not applied". An abandoned commit now keeps its call for up to 15 s, outside the broker's request budget. The link's 524,288 calls and the parent's budget bound that |
| Announcement filter by default (1673e86) | Correct: under the filter only reads and key waits fill the entry cache, and both record their keys after the announcement that precedes the reply. Watches fill nothing, and read-ahead turns the filter off |
| Relays avoid the leader (804f2e0), volatility by time (5bf32a9), batch buffer reuse (8272005), announcement interval (2680b70) | Correct |
| Wide reads (73cbfc4, c2af6b7) | No deadlock: a queued read always has a fetch in flight or the poll timer to resume it |
| A launcher watches its own key during start-up (d918e10) | Correct. It added no regression test |
| A follower refuses to forward while a checkpoint arrives (c7f468e) | Safe: it refuses before it sends. See the open case below |

The filter lacked tests. The broker package passed without the recording of awaited keys, without the cache reset on filter
overflow, and without the reset on a new parent, though each removal gives stale reads. Each now fails a test in `internal/broker/filter_test.go`.

Found by reading and not reproduced: a checkpoint reception has no timeout. If its sender is paused during the transfer, and the
next leader catches the follower up from its log, that follower refuses to forward until the sender resumes or its connection closes.
Barriers, lease renewals and large commits through it then got `ErrUnavailable`. Since c6f4c0c it refuses only for a reception that is accepted, or comes from the current leader. That has no test of its own.

| Test change | As strict? |
|---|---|
| e2e MPI test: eight ranks for each core, up to 64 (8150230) | Yes on 8 cores or more. No on fewer: the assertions are the same, but the workload was reduced after a failure, to 16 ranks on 2 cores. The old test passed 5 of 5 runs alone on 2 cores with `-race`, so the failure was not reproduced, and starvation as its cause is unconfirmed |
| The checkpoint test waits for a finished checkpoint | Yes: it still requires the report of corruption, no commit without a sound majority, and every key |
| The audit accepts an empty eventual listing | Yes: it is checked as version 0, so an empty listing that violates a token or real time is still reported |

The change to the MPI test was reverted. On 2 cores, `test/e2e` with 64 polling ranks then did not finish within 280 s
beside `test/faults`. With 16 ranks, the MPI test had taken 10 s there.

## Check of release 0.2.0

A model that wrote none of the changes since abd532d read them for lost writes, stale or torn reads, double application, divergence
and deadlocks: membership changes, applying before the sync, early replies, aliased buffers, off-heap nodes, hedges, send windows,
`Pipeline`, the feature level, restore and the gateway's new buffers. Reading found no wrong answer beyond the first row. Runs found the others.

| Finding | Fix and test |
|---|---|
| The old disk of a former sole voter recovered alone | See [membership changes](membership-changes.md). `TestOldDiskOfSoleVoterAwaitsClusterFileMembers` and four more |
| Concurrent reads of large values never ended on a broker with a small node cache: each fetch of chunks evicted the others' manifests. The cache now yields down to an eighth (fault seeds 107, 113) | A request keeps its nodes from its fourth fetch on. `TestConcurrentValuesLargerThanTheCacheAreRead` |
| A member that had joined a store, but had no log yet, never found the store of a forced recovery | It takes the new store's members as a hint. `TestLearnerWithoutLogJoinsAfterForcedRecovery` |
| A history with plain `GET`s could not be read back | `kv.Entry` omits a zero snapshot |

The retention first began at the third fetch. `TestRandomReadsEqualTheTree` then failed for one seed, with 764 of 1,500 reads lost to its injected
resets and a limit of 750. Starting at the second fetch, the third or never, all seeds together lost 8,195, 8,277 and 8,038, so any change
redraws that margin. The fourth allows for a shared fetch, and passes. The test is unchanged.

New coverage: the fault runner drives a `Pipeline`, whose bursts fill a relay's send window; a coverage build confirmed that it reaches hedges and the queues. Both it and
the simulation clear freed nodes. The simulation shrinks to one voter, and requires hedges and queued requests.

| Commit | Run | Result |
|---|---|---|
| aad6239 | 4,000 schedules, and 400 with membership changes | Passed. 982 of the former had hedges, and 2,644 queued requests |
| aad6239 | Fault seeds 141 to 200, and 201 to 212 with `-race` | Passed: 1.1 million calls, 342,650 of them commits |
| a80e308 | Fault seeds 101 to 160 | 58 passed. Two failed for the wrong test below |
| a80e308 | 1,000 power losses during membership changes, with wiped disks and 550 forced recoveries | Passed |

| Changed test | As strict? |
|---|---|
| Two pinned simulation seeds for commits during a checkpoint transfer | No: new random draws had changed them, and they passed with both guards removed. `TestCommitIsRefusedWhileFollowerGetsCheckpoint` replaces them, and fails without either |
| Follow's terminator had to end the value (fault seeds 147, 159) | The test was wrong: an append with an unknown outcome may be applied after the last. It now must contain it, and every byte is still checked |
| Progress was required while a healed slow link still held frames (seed 100) | The test was wrong for a window of 32 commit records. Only those schedules now wait for the frames |
| The simulated operator promoted a learner after abandoning its removal (seed 100073) | The test was wrong: that added a removed member's disk, which the member rightly refuses |
| Removed assertions: socket mode 0600, `Save` refusing to overwrite, voter counts in the file, the fixed member list, merged appends, each user's gateway memory | They follow changed behavior, and each has a test of the new rule |
| The tree model no longer overwrites a large value after `Put` | Weaker, as the contract is: the editor retains such a value. Its callers pass immutable entries |
| The benchmark's multiplexed calls use pipelines | The mix, rates and checks are the same, and latency still counts from the scheduled time. But calls leave in batches every 0.5 ms, and handoffs have their own connections, so its figures are not comparable with abd532d's generator |

Still open:

- A forced recovery needs a voter's log. If only a learner's survives, restore a backup.
- A member whose last known voters have no majority in the store of a forced recovery stays `recovering` until its directory is emptied.

## Final check of release 0.2.0

Another model, which wrote none of the product, listed the promises that are new since the first check. The fault runner changes
no members, and neither it nor the simulation has grants or entries above 4 MiB. `TestPromisesHoldDuringOperations` adds those to the audit.

| Promise | Checked under faults by | Otherwise only by |
|---|---|---|
| Commits continue while members change; the commands can be interrupted and repeated; a removed member confirms nothing | The audit: each removal and addition meets a kill, pause, isolation or reboot of all. Simulation; separate machines | |
| A grant is usable on every broker when the command returns | `checkDenial`, in every freshness mode | |
| After `revoke`, no commit succeeds, nothing newer is read, and watches fail | `applied-after-revocation`, `runGrantCycle` | Redis users, leases of users, `revoke --all`: test/operations |
| A denied or over-quota commit was applied by none of its attempts; a policy change takes one version | `applied-after-refusal`, `version-gap` | |
| No snapshot exceeds a quota; deletions succeed | `quota`, `error-kind` | No false refusal: `TestQuotasAgreeWithModelWhateverTheBatching` |
| Values of up to 16 MiB are whole through `Commit`, `StreamCommit` and Redis | `snapshot`, `applied-twice` | |
| A backup is one snapshot with every acknowledged commit; a restore has its keys and versions, and a new store ID | `real-time`; `snapshot` on the restored listings | Corrupt files, leases and barriers after a restore: internal/member/backup, test/operations |
| `Pipeline` calls have the session's guarantees; hedged reads and off-heap nodes change no answer | The fault runner, and for the last two the simulation | |
| Certificates are renewed, denied and rotated, and files reloaded, without failed calls | | test/operations, under load and without other faults |
| A rolling upgrade from 0.1.0 only delays clients | | `TestRollingUpgradeUnderLoad` |
| Metrics, readiness, exit statuses, Redis replies, MPI, packages | | test/operations and test/e2e |
| Memory bounds and capacities | | Logged by the overload tests, and asserted by none |

With the checks of reads, writes and quotas removed from the product, one run of 8 s reported 871 `applied-after-revocation`, 599 `quota`
and 12 reads after a revocation.

The first runs of the new test failed in three ways. None was a wrong value or a lost write:

| Failure | Cause | Change |
|---|---|---|
| A restored listing had markers that the model lacked | The model has never held the markers | The test compares the other prefixes |
| `revoke` found no grant (3 of 16 runs) | The test repeated it after exit status 3, and that attempt had been applied | Accepted only after an unknown outcome |
| A new session got `ErrWrongStore` just after a restore (7 of 16) | Its broker still had the old store, to which a session binds before its first request | The runbook says to wait for `status --brokers`, and so does the test. The client is unchanged: a session that could change stores would need a lock on its token |

The test changes of the previous section were checked again:

| Changed test | Verdict |
|---|---|
| Pinned seeds replaced by a member test | Stricter. Without either guard, its subtest fails |
| Follow's terminator | The test was wrong, since an unknown outcome "may still be applied later". Only a last append contains the terminator, and every byte is compared |
| Waiting for delayed frames | The test was wrong. In seed 100, replayed, the slow link held broker1's frames past the start of the progress rule, and the retry had index 207 against a horizon of 222. Safety rules apply throughout, and schedules with the real window are unchanged |
| No promotion after an abandoned removal | The test was wrong to expect that member to serve. But an operator can make that mistake, and nothing tested it afterwards. `TestRemovedMembersDiskDoesNotVoteAfterAddition` does: the member stays out and logs why, and commits continue |
| Forced recovery keeps a voter's disk | The limit is real, and the documentation contradicted it: it promised to lose only absent members' commits. It now names learners. The product still cannot force a learner's log |
| The tree model's large values | Weaker than the contract needed. It now overwrites them once their batch is applied. Log entries, which the editor retains until then, never alias a reused buffer |
| 20 membership schedules by default, down from 40 | Less coverage in the short form, for time and after no failure. The long form runs 1,000 |
| Later commits: the mass expiry's start, the gateway's admission, the scheduler example, renames | They follow changed behavior with equal or more assertions |

The whole check then ran twice, because a change to the relays (0b5a89b) followed the first. Nothing failed, and nothing was rerun. The load
average was 30 to 70. The [runs on separate machines](fault-runs.md#release-020) have only f272cc1.

| Run | f272cc1 | 2188918, with the final product code of 0b5a89b |
|---|---|---|
| Simulation | 10,000 schedules, and 1,000 with membership changes | The same |
| Fault runner, seeds 1 to 200 | 2,572,780 successful calls, 808,499 of them commits | 2,555,569 and 802,801 |
| Audit under faults, seeds 1 to 8 | 73,438 commits and 201,832 reads, failed calls included | 66,005 and 175,309 |
| Audit during operations, seeds 1 to 8 | 86,685 commits, 167,074 reads, 27 member replacements, 216 revocations, 54 backups | 80,211, 154,650, 26, 220 and 52 |
| Overloads, greedy clients and the package's other tests | Passed | Passed. Beside a greedy client, another's slowest call took 0.34 s. The combined overloads, which assert neither, peaked at 127 MiB on a leaf, and took up to 2.8 s to recover |
| Rolling upgrade from abd532d, its data directories, and the runbook | Passed | Passed |

## Check of release 0.3.0

Another model, which wrote none of the product, read the changes since a23e018 against the promises. The reading found no bug.

| New code | Promise at risk | Why it holds |
|---|---|---|
| Followers copy batches, and the leader refers to them | Members agree; acknowledged writes survive; upgrades | Raft gets an append only if its checksum matches. Anything else is a lost message |
| Execution overlaps the tree build | Gap-free versions; equal digests; a reply's version is readable | A batch's buffers are reused only after its build. Other jobs wait for both stages |
| Deferred appends, paced catch-up, kept log | Members recover by themselves | To Raft these are delays |
| Batched reads, reused reads and fetches, lookups that alias the cache, filter banks | Every read is of one fresh enough snapshot | An object is reused only after its last callback, and a hedged fetch never |
| Segments of a wide read | A multi-key read is one snapshot | Segments only fill the cache. The answer is one lookup or one reply |
| Two routes for commits, send windows, the pause during an election | At most once; not at all after any error but an unknown outcome | Members deduplicate at apply, and a queued commit that times out is unknown |
| A session binds at its first reply | A token never crosses stores | Each path binds before it advances. Only tests without other faults replace a store |
| `backup --data-dir`; `force-recover` refuses behind a learner; return to 0.2.0 | The runbook and the changelog | test/operations, and for the last the mixed fault runs |

### Reach

Neither the simulation nor the fault runner had a read of more than 8 keys, or the 112 MiB of backlog that defers appends. So:

- `TestSchedulesWithBursts` and the runner's pipeline add bursts of wide reads, and the former also of commits.
- The backlog's bound scales down with the checkpoint threshold. Its default is unchanged.
- `rootcast-faults run --previous-binary` mixes 0.2.0 into a run. The 48 mixed runs that were counted had at least 2,203 abridged appends.

These counts are from coverage counters. A process that is killed loses its own, so the last column is a lower bound.

| Path | 200 schedules | 200 with bursts | 24 fault runs |
|---|---|---|---|
| Abridged append | 15,534 | 25,727 | 2,068 |
| It waits for a copy; it is dropped without one | 1,002; 18 | 1,546; 25 | 226; 3 |
| Execution during a build | 32,099 | 50,967 | 1,283 |
| Deferred append | 765 | 6,294 | 90 |
| A peer's index bounds the truncation of the log | 17,333 | 24,345 | 2,606 |
| Batch of several reads; reused read | 1,315; 18,585 | 7,186; 19,361 | 15,564; 46,175 |
| Renewed cache record | 0 | 146,126 | 1,401 |
| Segmented read | 0 | 1,653 | 658 |
| Commit sent through the follower in a burst | 0 | 1,736 | 5,479 |
| A retry takes over a call on the other link | 3 | 24 | 61 |
| Wait in a send window | 9,947 | 188,647 | 26,107 |
| Catch-up waits for the pacer | 0 | 0 | 0 |

These runs also miss a filter's overflow, the reuse of a bank's bits, and the eviction of copies. The pacer and the filters have tests in their packages.

Temporary bugs showed that the checks see these paths. All six permanent ones, `drop-fingerprint` included, are still caught.

| Temporary bug | Failed schedules |
|---|---|
| A follower uses the wrong copy | 4 of 204 without the checksum, and none with it |
| The editor reuses the arena of the batch that is being built | 181 of 204 |
| A read is reused while its fetch is open | 11 of 204 |
| A filter's matches are misaligned | 81 of 204 |
| The probation ring is not invalidated | 30 of 204 |
| A segmented read names the version at which it started | 77 of 200 with bursts, but none of the default 204 |

### Findings

| Finding | Cause | Change |
|---|---|---|
| A follower never caught up after its disk had been full for a moment (simulation seed 7269 at 259ecaf). No data was lost. That code is the same in 0.2.0 | A failed `CommitCheckpoint` makes the store refuse all writes, and only a failed append reopened it. A follower that needs a checkpoint makes no append | The member now suspends and reopens at once. `TestFollowerCatchesUpAfterFailedCheckpointCommit` fails without that. Its first two versions did not, because the follower made another write |
| 3 of the first 200 schedules with bursts broke the progress rule | The new test was wrong. All three had 32 commit records, which one burst of 140 overruns, so a retry is rightly unknown | In such schedules, bursts of commits end with the faults. The safety rules apply throughout |
| A leaf peaked at 129 MiB, against a design bound of 128, under the longest Redis commits and all native overloads at once | Not investigated. The second run peaked at 120 MiB | None |

### Changed tests

No existing fault, simulation or promise test had a limit, timeout or seed relaxed. "Fails without" was checked by removing the guard.

| Changed test | Verdict |
|---|---|
| The simulated client shares `retry.Commit` with the real one | Stricter: the same rules, and now the product's code. Some brokers also get a leaf's window |
| `TestBrokerSurvivesCombinedOverloads` first fills the larger cache | Stricter. The overloads are unchanged |
| `TestOldDiskOfSoleVoterDoesNotRecoverBehindItsLearner` stops the learner before it forces | Stricter. It follows the new refusal, asserts it, and keeps its other assertions |
| The operator of `TestForcedRecoveryDuringMembershipChangesConverges` stops a learner that a refusal names | As strict. It follows the runbook and restarts the learner. The seeds and the assertions are the same |
| `TestRelayLeavesParentThatSendsOnlyHeartbeats` has a new setup | As strict. A relay no longer returns to a parent that is behind, which the old setup needed. The last step and its 1 s are the same, and it fails without the rule for overdue fetches |
| `TestFollowerForwardsCommitsDespiteFormerLeadersTransfer` drops the follower's replies | The test was wrong: the successor's own transfer rightly refuses the commit. It still fails without its guard |
| The new catch-up tests were made smaller, and one sets the pacer in place of timing it | Each fails without its guard. Only the pacer's own test now checks that an idle leader does not pace |
| `TestQueuedCommitKeepsItsBody` checks the first queued commit in place of the last forwarded one; the cache's overflow test starts earlier; the tree model calls `Seal`; renames | Equivalent |
| The tests of released data directories | Stricter: they add members, grants, quotas and backups |

### Runs

The whole check ran twice. A limit on TCP segments (c0f8e13) followed, which the simulation does not execute, so the fault runs on real processes were
repeated again. The load average was up to 84. The [run on separate machines](fault-runs.md#release-030) has c0f8e13.

| Run | 259ecaf | fb68a75, with the fix | c0f8e13 |
|---|---|---|---|
| 10,000 schedules, 1,000 with membership changes, 200 with bursts | Seed 7269 failed | Passed | |
| Fault runner, seeds 1 to 200: successful calls, and commits among them | 2,156,290 and 677,133 | 2,332,507 and 716,578 | 2,709,792 and 829,525 |
| The same mixed with 0.2.0, seeds 1 to 48 | 650,177 and 198,705 | 586,608 and 178,766 | |
| Audit under faults: commits and reads | 39,545 and 98,648 | 43,506 and 109,037 | 53,422 and 137,110 |
| Audit during operations | 97,525 and 193,932 | 92,321 and 182,531 | 60,499 and 113,036 |
| Overloads and greedy clients: the longest recovery, and another client's slowest call | 2.5 s and 0.52 s | 2.0 s and 0.31 s | |
| Deliberate bugs | Caught | Caught | |
| Rolling upgrades from 0.1.0 and 0.2.0, and their data directories | Passed | Passed | Passed |

### Deadlines in an overloaded test run

Two uncached runs of the whole suite on 32 cores, with 32 packages at once, failed: the fault runner's `deadline` rule in all four seeds, and tests with timeouts in the client or the command line.
No answer was wrong. In the second, the load average reached 106, and an unrelated shell loop stalled for up to 2.7 s. With three packages at once the load average stayed below 35, nothing stalled, and the suite passed.
`.ci/run` now sets that limit. No test changed. Why that load stalls a process for seconds is not known.

## Check of the 23 corrections of release 0.4.0

A model that wrote none of them checked f536c72 against release 0.3.0 (2220273). Later changes are not covered.

### A test for each case

Each of these passes on f536c72, and fails on 0.3.0 with the case's symptom. Tests with real processes were given that release's executable.
Those of cases 1, 2, 6, 20 and 23 were copied into its source.

| Case | Test |
|---|---|
| 1. An uncommitted entry is served | `TestAnnouncementDoesNotCommitOverwritingEntry` |
| 2. A second bootstrap votes | `TestSecondBootstrapDoesNotVote` |
| 3, 4. A dead arrival counts; another job's token | `TestAbandonedArrivalAffectsNoLaterJob`, `TestArrivalExpiresWithItsBrokerAndReturnsWithIt`. On 0.3.0 the first stops at case 3 |
| 5. A resent Redis barrier | `TestRedisBarrierIsResentAfterBrokerRestart` |
| 6. A long wait is aborted | `TestBarrierWaitOutlastsTheRecordOfOutcomes`, with `-long-barrier`. It fails only with the old client too. The short form is simulated |
| 7 to 10, 13. Redis defaults | `TestRedisDefaults`; for `grant`, `TestGrantsAndQuotasThroughCommandLine`, which on f536c72 failed later, because `exec`'s new reservation exceeded its quota |
| 11. `Follow` joins values | `TestFollowCommandFailsAtAPut` |
| 12, 22. Open MPI, signals, MPICH 5 | `TestExecWithMPILibraries`, `TestExecSignals`. The first skips a library that is not installed |
| 14. Children of `lease run` | `TestLeaseRunEndsAllDescendants` |
| 15, 19. Old snapshots, leases and quotas | `TestPrefixPassesToAnotherUser` |
| 16. The overflow UID | `TestBrokerRefusesToRunAsOverflowUser`, `TestGrantOfOverflowUserCoversNoUnmappedUser` |
| 17. The log's destination | `TestNodesServeWithFaultyLogDestination` |
| 18. A full quota | `TestExecEndsOnAFullStore` |
| 20. Failover during a large commit | New: `TestLeaseSurvivesLeaderPauseDuringLargeCommit`. 0.3.0 lost the lease in 5 runs of 5. It passed 8 of 8, three of them with `-race` on 2 cores |
| 21. Pins | `TestPinSurvivesChangesOfLeaderAndParent` |
| 23. The text of a timeout | `TestTimeoutNamesWhatTheReadWaitedFor` |

### Changed tests

| Changed test | Verdict |
|---|---|
| `TestStallDuringLargeCommitCausesNoElection` is replaced by two tests in `staging_test.go` | Accepted. It required that a leader paused for 2 s stays the leader, which is case 20. Its purpose, no election from a large commit, is now asserted through the term and the size of entries. Nothing covers that purpose below feature level 3, where the protection is gone too |
| `TestRetriedLargeCommitDoesNotPreventFailover` moved | Equivalent: the same 2 MiB and 2 s |
| `largeentry_test.go` is deleted | Accepted: its code is deleted |
| The simulation counts a provisional disk as empty, and takes the oldest rollback image once the member serves | Accepted. Such a disk has no vote or acknowledged entry, and its member knows that, so it is not a hidden rollback. Second bootstraps cover a return to it. The cost is less disk damage before a store first serves, and half of the wipes now end in a bootstrap |
| The checker's barrier and plain-read rules | Only comments changed. GETs at Latest get the existing `latest` bound. A gap remains: a failed call may count in any later round, so neither the simulation nor the fault runner would notice a missing withdrawal. Only the tests of case 3 and `TestHoldsMatchModel` do |
| The simulated client withdraws, resumes and sends provisional arrivals | As strict. It no longer sends the arrivals of a 0.3.0 client |
| The client's barrier test expects round 4 in place of 3; the broker's counts callers in holds | Equivalent: a resumed call reads once more, and the bound of 5 requests is the same |
| The fault runner has three more Redis sessions, at Latest | Stricter. The earlier three keep session reads |
| With `--previous-binary`, members mix releases only on odd seeds | Necessary: a member cannot run below the store's level. No such run raises the level under faults |
| `FORCE`, `--force`, and `PING` as an inline command | They follow the new interfaces, and the refusals have tests |

### Seed 1211

`TestMembershipChanges` broke the `progress` rule with it before the corrections were merged. Afterwards the seed draws another schedule.

A slow disk's job on one member outlasted its fault by 2.5 s. That alone is allowed for: the schedule waits until every member reports little lag.
But the member measured its lag with one sample, and restarted from zero on reaching that index, though it was still 1.2 s behind.
So the schedule declared recovery, and a broker stayed on that member for 2.7 s against the documented 1.5. **The system was at fault.**

The member now takes a sample each tick, and reports the oldest that is not applied. With that switched on from 26 s of the same schedule, the broker left at 26.62 s in place
of 27.84, recovery was declared at 27.84 s in place of 26.36, and the seed passed. `TestPartialProgressDoesNotResetApplyLag` fails without it. No test changed.

### Redis clients under `redis_all`

Nearly all counted calls come from four clients that alternate a small SET and a GET. With the new defaults they completed none in the first 5 s, in every run.

- Wrong guess: the round trip of Latest reads. With session reads as the default the median was 295 calls, against 1,062 at Latest and 3,104 for 0.3.0 (7 runs each).
- Cause: a pipeline of GETs kept the 8 KiB of its confirmation while it waited for its read's memory. A thousand such waiters filled the pool, so even a SET waited for its timeout.

The confirmation now releases its memory. In 10 concurrent runs each, at a load average of 20 to 100, the median went from 158 calls (28 to 3,127) to 4,657 (81 to 13,627).
Alternating with 0.3.0, 7 runs each, it was 5,080 against 12,923. The rest is probably the round trip of each GET, which was not isolated.
Every version has runs below 200 calls, probably because the overload has more connections than the gateway accepts.
The leaf peaked at 105 to 110 MiB in 16 runs with the fix, and at **130 MiB** in one, which was not investigated. Without it, it peaked at 104 to 121.

### Handoff p99

`rootcast-bench run --workload jobs --scale local --duration 20s`, alternately on a virtual machine with 32 cores that ran nothing else. No request failed, and no answer was wrong.
Each cell has the p99 in ms, and in parentheses the seconds that the virtual CPUs waited for their host.

| Series | 0.3.0 | f536c72 |
|---|---|---|
| 1 | 104 (233), 38.7 (225), 6.21 (0.3), 6.18 (0.4) | 659 (361), 43.5 (239), 6.21 (0.3), 6.40 (0.4) |
| 2 | 10.0 (65), 10.0 (82), 10.4 (89), 12.8 (152) | 13.2 (137), 12.9 (91), 14.5 (152), 11.3 (57) |
| 3, in the other order | 6.75 (11), 6.18 (0.8), 6.40 (1.9), 6.11 (0.3) | 6.66 (4.5), 6.40 (1.3), 6.02 (0.8), 6.14 (0.6) |

The series was repeated because the host was contended. In the six pairs on a quiet host the medians are 6.19 and 6.30 ms, which is within either's range.
In series 2 the new code was 1.3 to 2.5 ms worse at a similar wait. Four pairs cannot tell whether that is real.

## Check of release 0.4.0

Another model, which wrote none of the release, checked what followed f536c72. It found one bug, in a leaf's memory. No run showed a wrong answer or a lost write.

### New checks

`TestPromisesHoldOnSlowMachines` adds these to the audit's load and faults. Temporary bugs showed what each can see, in one seed.

| Promise | Check | Temporary bug |
|---|---|---|
| An arrival counts only while its caller waits | Rank 0 times out, cancels or disconnects, in Go or Redis. Rank 1 arrives once that broker has reached the leader for 2 s, or after 13 s of log time, and must not be released | Caught: an ignored `Withdraw`; a withdrawal under the same epoch |
| A resent Redis barrier with an `ID` gets its own round | Ranks discard a quarter of their replies, and resend to any broker | Caught, as a hang: an ignored `ID` |
| Each pipelined Redis command gets the reply that it would get alone | A model of ten command forms, with conflicts from other writers | Caught: replies from the wrong version after a conflict |
| Hedges, moves, handovers and staged commits cost only time | The audit's rules, while a member or relay runs for 5 ms after each SIGSTOP of 20 to 120 ms | None tried |
| A shared reply buffer holds each reader's own snapshot | The same rules, on concurrent replies of 200 KB | **Missed**: overwriting an unwritten buffer. `TestOnlyEqualItemsShareUnwrittenOutput` catches it |

`wire.ValidateCommit` had no test of its own. `FuzzValidateCommit` now compares it with `Txn.Validate`, and found no difference in 32,617 inputs.

These were only read, and found correct: the background queue, `TurnTime` (MaxStaleness does not use it), the copy of a large commit off the loop,
the scheduler's prefix (`TestSchedulerIsConfinedToItsJobs` covers it), and fetches that continue on a new parent. No broker test fails
without the latter's checks of the store and the version. Neither guards an answer: the server checks each reply's version itself, and a new store closes all connections.

### A leaf above 128 MiB

The gateway checked its total only while a large account grew. A command of 32 MiB that came first kept its memory while 4,000 connections
became busy: an estimated 108 MiB, against a limit of 52. The measured backstop admitted their workers, whose stacks and buffers grew only afterwards.

| `redis_all`, 40 runs each, four at once on 8 cores, with a memory sampler in the leaf | Highest peaks, MiB | Median |
|---|---|---|
| Before | 127, 127, 128, 131, 134, 134 | 108 |
| The large account is evicted at a total of 80 MiB | 113, 117, 122 | 107 |
| That total includes the broker's copy of the command (kept) | 109, 114, 116 | 108 |

Admitting fewer workers beside a large account was rejected unbuilt: ranks that block in `ROOTCAST.BARRIER` could take every worker, and the large command needs one to finish.
`TestLargeCommandIsEvictedByLaterOverload` covers the fix. The Redis overloads beside all native ones then peaked at 106 to 122 MiB, in 18 runs.

### A Redis barrier without an ID

The gap stays. If a broker dies just before it writes the reply, the client resends. If it dies just after, the client calls for the next round.
The store's state and the command's bytes are the same in both cases, so any answer is wrong in one of them. An error would break every program
that reuses a name across a broker's restart. If only the connection breaks, the gateway could remember the caller's process, but not
whether it had read the reply. That was not built. `docs/redis.md` now asks for an `ID` in its first steps.

### Changed tests

| Changed test | Verdict |
|---|---|
| `TestHedgeDoesNotBypassARevocation` | Stricter: it uses a restricted user, and requires a hedge and then a refusal. It and `TestHedgeOfOutdatedRelayDoesNotBypassARevocation` each fail without their guard |
| `TestRelayLeavesStalledFollowerAndKeepsItsCommits` | The same 200 ms, but **narrower**: the relay first gets traffic that opens its standby links. One that never had any waits for 625 ms of silence. Since [restored](#check-of-withdrawals-buffer-pools-and-hedges-at-the-leader) |
| Three tests of lagging followers use 3 s of lag or real misses, in place of 1 s | **Weaker**, and so is the product: a quiet relay tolerates 1.5 s in place of 0.4. `docs/consistency.md` says so. Since [restored](#check-of-withdrawals-buffer-pools-and-hedges-at-the-leader) |
| Hedges are bounded by 15 after 300 replies, in place of 16 in flight; the least window is 32 | They follow the new rules |
| The tests of copies, of bursts through the follower and of the pacer are deleted | Accepted: their code is deleted. The catch-up test now bounds the bytes in flight |
| `TestFollowerCatchesUpAfterFailedCheckpointCommit` closes the transfer's link in place of setting the pacer | As strict: it still fails without its guard |
| A simulated schedule ends sooner; calls can end after a failed attempt | As strict: the former applies only after a failure |
| The fault runner sends `ROOTCAST.SYNC` to a gateway of 0.3.0 | Necessary: that release does not read at Latest |
| `TestFollowersCatchUpWithSpareBandwidth` compares with the latency before the limit | Stricter: 18.6 ms in place of 19.7 and 234. The latter includes an election, though all links are equally slow |
| The benchmark's heavy user repeats its values in every phase | Right, since an abandoned commit may apply later. Its read-back cannot tell the phases apart |
| The quota in `TestGrantsAndQuotasThroughCommandLine` and its oversized value are doubled; `FailedCount` includes the warm-up; the test of Open MPI's refusal moved | Equivalent |
| `TestSlowMachines` counts moves by the reason `slow`; the load simulation runs without the race detector | Equivalent. `.ci/run` runs the latter separately, but a plain `go test -race ./...` now omits it |

### Runs

All passed, on 8 cores of a machine with a load average of 20 to 94. None was repeated after a failure. The last column is the code after the last fix.

| Run | f349337 | ab8359a |
|---|---|---|
| The three audits, 3 seeds each: commits and reads | 24,018 and 57,530 | 18,346 and 43,229 |
| 2,000 schedules, 400 with slow machines, 40 with bursts | Passed | Passed |
| Fault runner, seeds 1 to 24: successful calls, and commits among them | 185,622 and 59,156 | 165,964 and 54,749 |
| The same mixed with 0.3.0, seeds 1 to 4 | 33,815 and 10,613 | 28,715 and 9,448 |
| Rolling upgrade from 0.3.0 under load | Passed | Passed |

a5ae636 has the same product code as ab8359a. On it, four audit runs passed with the race detector, and so did 18 more seeds with slow machines without it. Those 18 had 61,731 commits, 172,295 reads,
682 abandoned arrivals, 3,566 resent Redis barriers, 66,211 pipelined replies, 663 successful commits of the staged load, 1,176 won hedges, 111 moves from a slow parent and 17 handovers.

## Check of withdrawals, buffer pools and hedges at the leader

A model that wrote none of them checked the changes from 6d84757 to e61866b. The runs had aaa65a9, which only renames. It found no bug in the product. Later restructuring is not covered.

### Changed tests

| Changed test | Verdict |
|---|---|
| `TestRelayLeavesStalledFollowerAndKeepsItsCommits`, the three tests of lagging followers, `TestLeaderAnswersTokenReadForLaggingFollower` | Restored: they and their fixture are identical to 0.3.0's |
| `TestOtherFollowerAnswersTokenReadForLaggingFollower` is deleted | Accepted: the leader gets that hedge again. `TestHedgeOfOutdatedRelayDoesNotBypassARevocation` still needs a follower to answer one |
| `TestHedgeDoesNotBypassARevocation` is unchanged | **A gap**: in 0.3.0 it used the link to the leader, and now it uses a standby link. `TestHedgeAtLeaderObeysGrants` closes it |
| `TestLeafLeavesSlowRelayAndReturns` | The same 1 s to leave. **Weaker** for the return, and so is the product, by design: 18 minutes in place of 73 s. 0.3.0 had no such move |
| `TestBurstOfFetchesIsNotHedged` counts from after its fixture | As strict for the burst |
| `TestBackoffGrowsWithRepeatedMovesAndResets` | It follows the new rule: a move during the delay restarts it, and still must not make it grow |
| `TestEmptySlabsAreReusedAndReleased` allows 4 regions in place of 2 | Stricter: 496 slabs in place of 1,024 |
| The simulated client withdraws a quarter of its large attempts during faults | Stricter, and a dropped commit is required. A seed draws another schedule than before |
| `TestFollowersCatchUpWithSpareBandwidth` | Stricter: it forbids elections |

### New checks

`TestPromisesHoldWithAbandonedCommits` cancels commits of 32 KiB to 8 MiB after up to 256 ms, or closes their connections so that the client retries at
another broker. Other sessions read and list those values through one client, and overwrite adjacent small values. Temporary bugs showed what the checks can see.

| Temporary bug | Result |
|---|---|
| The client reports an abandoned large commit as not applied | `applied-after-refusal` |
| The client returns a value page to the pool before it copies it | `snapshot` |
| The leader retains a pooled input buffer | **Missed** at first: commits of independent sizes rarely reuse a buffer. With similar sizes, `lost-write` and `applied-twice` |
| A staged value is hashed before its bytes arrive | The run does not finish: a member refuses its peers' checkpoints |
| The overwrite path keeps a leaf's larger weight | The run with members of 0.3.0 does not finish: their states differ |
| A hedge ignores the leader's policy | `TestHedgeAtLeaderObeysGrants` reads a revoked key, with a leader of either release |
| The link to the leader gets no policy | In that test, no hedge wins |

The audit's values were periodic, which could hide a misplaced page. They now contain their offsets.

These were also read, and found correct: a withdrawn commit is refused only if no fragment is in the log, and its caller always gets an unknown outcome;
a chunk's hash is keyed by the address of bytes that have arrived; each tree task has its own allocator. No check is specific to commits that a relay queues
during a handover. The common rules cover them, in 21 handovers by slow leaders.

### Runs

Each had 4 cores of a machine with a load average of up to 59. None was repeated after a failure.

| Run | Result |
|---|---|
| The four audits, seeds 3 to 8 | Passed: 99,810 commits and 210,857 reads |
| The new audit with similar sizes, seeds 1 to 8 | Passed: 33,672 and 51,321 |
| 11 runs with the race detector, 7 of them of the new audit | Passed: 23,093 and 37,598 |
| 4 runs that clear each buffer when it returns to its pool | Passed: 15,875 and 26,248 |
| 8 runs in which all members but one have 0.3.0 | Passed: 22,944 and 37,427 |
| `TestPromisesHoldOnSlowMachines` with those members, 2 runs | **Failed**: abandoned arrivals counted, and resent Redis barriers hung. Both are documented to need feature level 3, so the test now skips there |
| Fault runner, seeds 1 to 24; mixed with 0.3.0, seeds 1 to 6 | Passed: 250,124 and 59,815 successful calls |
| 1,000 schedules, 200 with slow machines, 100 with membership changes, 20 with bursts | Passed |

In the first three rows, members dropped at least 12,298 withdrawn commits, and 270 commits succeeded through connections that kept closing.

### The short form in CI

`.ci/audit` builds 0.3.0 from the Git history, and runs the rolling upgrade and one seed of each audit with 8 s of faults. It took 42 and 44 s on a busy machine
with 32 cores, and 132 and 149 s on 2 cores. A shallow clone fetches the one commit. Without Git, the script warns and restarts the current release in place of the
previous one. That still tests a rolling restart under load, but no compatibility. A committed executable was rejected for its size, and because it fits one architecture.
