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

## Open findings

- **A forced sole voter can end without a leader** (seed 30 of `TestMembershipChanges` at release 0.6.0). Its log ends with a promotion that nobody knows to be committed. The learner joins the new store and discards its log, the promotion is applied, and two voters of which one is empty cannot recover. No commit is lost. The command's timeout tells the operator to repeat it, which works, so the simulated operator repeats it once, in this state only. A fix would have to make learners founders of the new store. It was not tried.
- **Without `stores.log`, one old machine can stop a later restore.** The new test of an earlier restore fails if the later lineage lacks the earlier store, because nothing then orders the two.
