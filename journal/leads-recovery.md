# Verdicts on the leads of recovery and storage

A model gave these on the code of release 0.10.0. *Fixed* names the test or the entry. *Tried* says what ran. *Read* comes from the code and the journal alone.

## Recovery

| Suspicion | Verdict |
|---|---|
| `force-recover` runs beside a majority while a former voter is added again | [Fixed](bugs/force-recover-counts-removed-voter.md), also after a removal without `--deny` |
| `force-recover` misses a compacted conflict; a checkpoint that does not fit is not compared | [Fixed](bugs/compacted-conflict-goes-unnoticed.md), both |
| A corrupt member halts no majority that lacks its commit | [Fixed](bugs/corrupt-member-halts-nothing.md) while a voter's log has that index. **Open** after that |
| Garbled last frames on a majority look like a power loss | Read: true, and no rule can differ, since one power loss can tear every member's last write (`TestPowerLossThatTearsEveryLogRecovers`). A learner or a broker that saw the commit still stops the store |
| Members of 0.9.0 ignore a halt | Read: true, since they drop the field. `force-recover` then refuses and names their leader; the operator upgrades or stops them |
| Commits between a divergence and the next comparison are acknowledged | Read: true, for up to 256 entries and one report. Closing it needs a majority to apply and hash each commit before its reply. No cause of a divergence is known |
| With one of three voters down, no divergence stops anybody | [Fixed](bugs/two-diverged-members-keep-serving.md): `TestTwoDifferingMembersFormNoMajority` |
| A stray sole voter executes a scheduler's commands | [Fixed](bugs/job-end-reaches-stray-sole-voter.md) |
| The witness has no term and index | Fixed: `TestRecoveryRefusesToContinueBelowRemnant` |
| The only good copy stops, and the wrong history serves | Fixed: `TestMemberWithLostCommitHaltsOtherHistory` |
| Three old voters do not ask a successor that only their files list | Read: true. A successor that still lists one of them dials it, and tells it the newer membership. Otherwise the denial that every `member replace` writes keeps them out, and a broker's saved roster [halts them](bugs/replaced-voters-elect-second-leader.md) |
| A token above the store's version is taken for a mistyped one | Read: true, for the session file alone. The call itself waits and fails. Any user can invent a token, so it is no evidence |
| A broker that kept its cache serves rolled-back values at Latest | Fixed: it [refuses that history](broker-evidence.md), and the members halt (`TestBrokerRefusesHistoryThatHasPassedItsVersion`) |
| A restore from a saved copy of the credentials knows no later member | Read: true, and no backup lists members. It is the case of an untrue `--stopped`, below |
| Two leaders under one ID, after an empty and a rolled-back disk | [Fixed](bugs/replaced-voters-elect-second-leader.md) if a broker knows the newer membership. Otherwise [no node has evidence](inherent-limits.md#an-undetected-rollback-beside-a-lost-disk) |
| The same two disks lose writes silently; a virtual machine is restored with its memory | Fixed for [each kind of evidence](recovery-evidence.md), [brokers included](bugs/restored-virtual-machine-reuses-versions.md). The same limit remains |
| Machines that a restore or a bootstrap omits confirm commits | [Fixed](bugs/bootstrap-leaves-two-stores-serving.md) once they or their brokers reach the new store. Until then they see only a partition, so an untrue `--stopped` still loses their commits |
| Only clocks order two stores after a second bootstrap | Fixed: brokers [save the generation](bugs/old-disks-resume-store-before-bootstrap.md), and a restore [exceeds it](bugs/old-disks-outrank-store-that-file-names.md) |
| `backup --data-dir` silently drops a frame, or misses a rollback | [Fixed](bugs/offline-backup-omits-commit-silently.md). `force-recover` still cannot continue a learner's log, and names the restore that does (`TestStoreIsRecoveredFromLearner`) |
| A broker that is cut off during a restore answers token reads from the old store | Read: true. It cannot tell that from any partition, and its answers are those of the token's own store. `restore` names it |
| A dead voter beside a rebooted one stops writes; so does a dead spare beside a lost disk | Read: true. A rebooted disk may be an old copy, and the spare may have become a voter. An empty member at the dead address ends the wait (`TestEmptyMemberAtDeadAddressRestoresServiceWithValidTokens`) |
| A forced recovery leaves no leader until it is repeated | [Fixed](bugs/forced-sole-voter-stalls-on-promotion.md) for a pending promotion. Read, for two concurrent commands: nothing orders them, so both can still exit with 3. No write is lost, and one repetition recovers |

## The operator's commands

| Suspicion | Verdict |
|---|---|
| A refused replacement lists its learner as a voter, or stays recorded | [Fixed](bugs/refused-replacement-stays-recorded.md), both |
| A late withdrawal removes a voter | [Fixed](bugs/late-withdrawal-removes-voter.md) |
| `restore` ignores its timeout on a pipe | [Fixed](bugs/restore-ignores-timeout-on-pipe.md) |
| An interrupted replacement leaves the old member a spare, and its repetition is refused | [Fixed](replacements.md) from feature level 8: `TestLaterLeaderCompletesInterruptedReplacement` |
| `status` awaits a spare of a replaced store, or advises a `force-recover` that is refused | Read: still possible. The advice comes from one member's view, and the command, which asks all, names its own next step. Neither changes data |
| `member remove` of an unknown name exits with 0 | Read: true, so that it can be repeated, and it says that nothing changed. With `--deny`, a name that was never a member's is refused |

## Storage

| Suspicion | Verdict |
|---|---|
| An error of a direct log write is dropped, and no test has one | [Fixed](bugs/direct-write-error-is-ignored.md). The scenario of that name makes strace fail `pwrite64` in an unchanged member, and runs in CI. Injected disk faults still turn the direct path off |
| The first append at a new level waits for a checkpoint's removal | [Fixed](bugs/format-rise-awaits-checkpoint-removal.md) |
| Raft could stop copying the proposer's reused buffer | Tried: it copies, which `TestRaftCopiesProposedData` now pins |
| An installation deletes the old checkpoint before its last acknowledgment | Read: true, at one sync for each 8 MiB. With syncs of 5 ms, about 47 GiB reach the leader's timeout of 30 s. The installation is durable by then, so it costs at most another transfer |
| After large deletions, the files reach four times the data | Read: only for one range. Each has its own pseudorandom threshold, so after deleting 45% and uniform writes, the sum peaks at about 2.7 times the remaining data (calculated) |
| A member recovers into a bare mount point | [Fixed](bugs/remounted-volumes-lose-store.md): `TestStoreWritesNothingToReplacedDirectory` |
| No power loss on real machines has torn a direct write | Not examined there. `TestCrashDuringDirectAppend` and `TestPowerLossThatTearsEveryLogRecovers` cover the code, but no device's handling of `O_DSYNC` |

## Other stated limits and gaps

| Suspicion | Verdict |
|---|---|
| A replayed fence applies again | [Fixed](bugs/replayed-fence-applies-twice.md) from feature level 8 |
| Root on any node reads and writes every key; a relay can forge a roster | Read: true, as the fault model says. It needs authority for each node, which is a new design |
| A cut-off broker serves a revoked user old data; a restore brings back grants, and drops denials | Read: all true, and in the manual. The broker returns nothing that was written after the revocation |
| Brokers of 0.8.0 accept a denied certificate | Read: no longer possible, since a node of 0.8.0 [cannot join](oldest-release.md) |
| Chosen keys make the tree of a store from 0.5.0 deep; a grant of 0.3.0 reveals earlier snapshots | Read: true for such stores, as docs/upgrade.md says. [Reads no longer fail](bugs/chosen-keys-make-tree-deep.md), and a new seed would change every hash |
| Without a majority, a hedged write can have an unknown outcome | Read: true, and [the only right answer](inherent-limits.md#a-hedged-write-can-have-an-unknown-outcome-without-a-majority) while one relay may hold it |
| No rolling upgrade from old releases; adds to old TTL keys and growth past the quota are refused | Read: true, now for releases before 0.9.0. Each is a refusal that docs/upgrade.md or docs/memory.md names |
| No test covers the term check of `limitRecoveryFloor` | Fixed: `TestDeposedLeaderLowersNoRecoveryFloor` |
| The model omits duplicate Raft IDs | Read: true. Only [tests on real Raft](bugs/two-processes-share-raft-id.md) cover them |
| The simulation has no grants; a lock client that never renews passes the fault runner | Read: only `RunWithRateLimit` has a grant, and no schedule changes one. Not examined: the lock client |
