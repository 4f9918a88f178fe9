# Checks that earlier fixes had removed

Models that read the tests changed since release 0.4.0 listed these. Each check now stands beside its replacement, and failed with the planted bug.

| Test | Added check | Planted bug |
|---|---|---|
| `TestRedisWatchAbortsOnlyAfterChange` | The writer also uses the watcher's broker | `EXEC` skips its check of absent keys if a local session has the snapshot |
| `TestLaggingBrokerNeverPairsOldGrantsWithNewData` | A retried watch and wait are denied, like a read | A watch is checked only when a grant changes |
| `TestReconfigureKeepsOnlyListedParent` | The parent and the connection count, before any new version | A reload takes effect at the next version |
| `TestPromotionIsRefusedBesideHungDiskOfIdleStore` | The follower stalls first: no change is proposed, and no commit is applied | A promotion ignores its write probe |
| `TestReleasedDataDirectoriesOpen` | The running store reports the stored rounds | A running member ends all rounds at an election |
| `TestVoterWithWitnessOfEarlierRestoreDoesNotStopStore` | The holder of an earlier restore keeps its witness | `mayHaveReplaced` ignores the other store's lineage |
| Simulations that change members | A schedule with a rebooted sole voter runs again, with a forced recovery | The forced voter never starts; the forced store deletes markers |
| `TestTimelyReplyReplacesAProbe` | Each condition under which a reply replaces a probe | Always probe; never probe |
| Audit, `runExpiries` | One expiry at a time, with exactly one version allowed for each | Each expiry skips a version |
| Audit, `runCachedGets` | `covered-read`: a cached value lies between the session's last token and its next | The cache ignores the session's token |
| `TestCachedGetRaisesSessionToken` | The session's own token | A cached `GET` does not raise it |
| Audit, `version-gap` | A read before the first commit gives the empty store's version | The first commit skips 1,000 versions |
| `TestRestartedMemberForwardsToAHolder` | The report arrives within 0.3 s of the start, and from then on no fetch needs a retry | A member ignores a peer's first report |

- The audit passes with the last bug alone, because `ROOTCAST.TOKEN` returns the broker's version, which covers the read. If that command returns the session's token instead, the audit fails with the bug and passes without it. A first version pipelined `GET` and the token, and caught neither bug.
- The arrivals in a fixture of release 0.4.0 or later expire within 10 s. If the start takes over 5 s, the test accepts their absence. Older fixtures are always checked.
- The original state of `TestVoterWithDiskOfEarlierRestoreDoesNotStopStore` cannot return: its "earlier" restore was the later one, which [must stop the old store](bugs/restore-misses-machine-of-failed-successor.md).
- Of the seeds 0 to 999 of `TestMembershipChanges`, 17 forced a recovery, and all passed. A change of timing can remove that coverage from the default 20, so `TestForcedRecoveryOfSoleVoter` runs seeds until one forces a recovery.

## Commits behind a burst

Seeds 212 and 418 of `TestSchedulesWithBursts` failed [through the test's fault](bugs/simulated-burst-outlasts-healing.md). With 32 deduplication records, a retry cannot learn its outcome, so the simulation gives a healed call a first attempt of 2 s. A commit behind the last burst can wait longer. Giving such a commit its whole timeout for the first attempt made both seeds pass. That was undone, because it changed a fault test's timing, and hid a reply delayed by over 2 s. Delaying `markHealed` would exempt some calls. **Seeds 212, 418 and 898 stay open.**

Of 0 to 999, only seed 898 failed both with and without that change. There a broker left its parent 0.1 s after the healing, for a lack of quorum that had just ended. That lost the replies to its open commits, and one retry was below the horizon. The error is correct, and only an exemption would accept it, so the check stays.

These seeds have [moved since](bugs/simulated-burst-outlasts-healing.md).

## Canceled commits that had to succeed

`TestPromisesHoldWithAbandonedCommits` cancels its large commits within 256 ms, and `no-success` required one streamed commit to finish first. At seed 1 on four cores none of about 90 did, in six of six runs, two of them on tmpfs.
Uncanceled ones succeeded there, in 0.05 to 1.9 s. Without the 32 ordinary sessions only 4 and 6 finished first, so the rule could also fail by chance on a fast machine.

The rule, the cancellations and the faults are unchanged. Two more clients repeat an uncanceled large `Commit` and `StreamCommit` until one succeeds, which must happen during the load. Those count for the rule.
So no success within 256 ms is required any more, and a success of each method is required whatever the number of refusals. Seeds 1 to 4 passed twice on four cores. A planted refusal of every large streamed commit fails both checks.

Those successes could precede every cancellation: a planted refusal of all streamed commits after the first canceled one passed. Each method must now succeed again after the load, which that bug fails.

## Bounds that release 0.9.0 loosened

None had been restored before release 0.10.0. A model ran each earlier bound on that release's code. An *expected failure* stands beside today's assertion, runs in simulated time, and fails once the earlier bound holds.

| Test | The earlier bound | Now |
|---|---|---|
| `TestFollowersCatchUpWithSpareBandwidth` | 1.5 times the p99 of an unlimited link. It held in seeds 1 to 8 | **Restored,** beside the bounds of the limited link. It is within the noise: one seed passed by 0.1 ms, so any change of the traffic can fail it |
| `TestRateCoversEveryWritePath` | 60 calls with two bursts. The first puts failed it in 7 of 10 runs, and no other path did | **Restored** for all six paths, once the relays have dialed the leader; 20 of 20 runs passed. The first puts keep four bursts, and so does the Redis pipeline of `runUserProgram`. **Expected failure:** `TestFollowersAdmitSeparateBurstsOfARate` |
| `TestSmallRepliesPassTheWideRepliesOfAllLeaves` | 40 ms. It takes 65 | **Expected failure.** The smaller window that met it [slowed a start on 12,100 brokers](wide-reads.md#the-least-limit-decides-the-rate-on-a-noisy-network) |
| `TestLeafOfALargeClusterRarelyDialsMembersInAnOutage` | 8 dials a minute. It makes 30 | **Expected failure.** With one dial in a pass, leaves [missed the majority for 35 s](promise-check-0.9.0-wide-reads.md#finds) |
| `TestCheckpointsKeepUnchangedPartsAcrossRestart` | 2 more files. It has 4 | **Restored** for the time after a rewrite. For the earlier moment it was wrong |
| The rejoin model's liveness | No recovery awaits a spare. The random search fails it | Wrong |
| `version-gap` | It had no allgathers | **Tightened** |
| The two allowances for `Lock` | None | Unchanged |

- **Checkpoint files.** The bound dates from when a changed range was one file. Now each checkpoint adds a run to it, until `needsRewrite` merges them, so four checkpoints may add four files.
  The bound detected files that are never deleted. The test now continues, and requires it within 16 more checkpoints.
- **The rejoin model.** With one damaged and one rebooted disk of three, the voters cannot tell whether they have promoted the spare. The earlier rule required them to serve without it.
  `TestModelNeedsSpareBesideTwoBadDisks` runs a machine that does so, as `ignoresLearners`, and it loses an acknowledged entry. No release had the earlier rule. All other states must still serve.
- **`version-gap`.** A round of three excused 18 versions. It now excuses its exact 5, or 10 if a call lasted the 0.5 s after which a value can expire. A failed call excuses 4 in place of 6.
  3,200 schedules passed, 12 of them with no version to spare. `TestAllgatherExplainsOnlyItsOwnVersions` detects one skipped version. The excuses of all calls still form one sum.
- **`Lock`.** Both allowances came with the first history that had `Lock`, and the only later change made one stricter. `ErrLeaseUnconfirmed` is the documented result of a TTL without a renewal, which the faults cause.
  A client that never renews is left to the fault runner's `--leases`. A failed `Lock` may have put and deleted its key, and a failed `Unlock` may have been repeated.

### A second review

A model that had not written the changes read them, and every other change of an existing test in release 0.10.0.

- **Checkpoint files: confirmed.** The number of runs follows the number of checkpoints, and the test now detects files that stay.
- **The rejoin model: confirmed.** The exemption needs a damaged disk and an unverified one together, and the scripted schedule shows the loss.
- **`Lock`: confirmed** by the history of both allowances. The allowance for `ErrLeaseUnconfirmed` also covers calls after the healing, once the lease's first TTL has passed.
- **The polled watch: the old test was wrong.** consistency.md promises freshness only for a watch that starts with the state. That check stays, and one for split commits is new.
- **`test_handler_resumes_interrupted_call` is weaker** than its first version of this release. Its last call may now fail with `RetryableError`. barriers.md allows that, but such a run shows nothing about the next round.
- **`unpacked-arguments-lose-round`** now uses real signals in place of a forced one. It shows the bug by chance, so one passing run would not prove a fix.
- **The other changes are as strict, or stricter.** The model of `force-recover` now calls only `checkSilentMembers`, so the count of answers can no longer hide a gap.
- **Failures by chance.** `TestRateCoversEveryWritePath` passed 15 of 15 runs, and 15 of 15 on one core, mostly beside six busy loops. Its bound is a least duration, so only a change of a parent or of the leader could break it.
  `version-gap` passed 45 fault runs, three at a time on two cores. A failed call's stale arrival could cause more than its 4 versions, but only the sum of all excuses counts.

## Failures outside CI in release 0.9.0

| Failure | On the code of release 0.10.0 |
|---|---|
| `TestSchedulesWithBursts`, seed 1661 | It passes. Of seeds 0 to 1,999, three others fail, [for the same reason](bugs/simulated-burst-outlasts-healing.md#at-release-0100), with a correct error |
| `TestRelaysSettleAfterASlowdownOfABusyFollower`, seed 5 | Fixed by [stripes](striped-fetches.md). Seeds 1 to 8 make at most one move, where that seed made 81 |
| A handover during a catch-up, with three members | No election in seeds 1 to 3. Two missed the restored bound by up to 1 ms, and met it after unrelated changes. A period without any pause had 31.7 ms against a bound of 28.2, so that is noise |
| `TestRandomReadsEqualTheTree` is marginal | No longer: the worst of its 54 seeds answers 1,109 reads, and 750 are required |
| `test_polled_watch_completes_batch` | **Not reproduced** in 20 runs on a loaded machine, of which the slowest took 3.9 s. The cause is unknown |
| "The members did not start" | **Not reproduced** in 60 such starts on one core, in part beside eight busy loops. The scenarios also print that if `member transfer-leader` fails, as it does when its target lags for 3 s. That is a guess |

## Open findings

- **A forced sole voter can end without a leader** (seed 30 of `TestMembershipChanges` at release 0.6.0). Its log ends with a promotion that nobody knows to be committed. The learner joins the new store and discards its log, the promotion is applied, and two voters of which one is empty cannot recover. No commit is lost. The command's timeout tells the operator to repeat it, which works, so the simulated operator repeats it once, in this state only. A fix would have to make learners founders of the new store. It was not tried.
- **Without `stores.log`, one old machine can stop a later restore.** The new test of an earlier restore fails if the later lineage lacks the earlier store, because nothing then orders the two.
