# The voters from before a swap elected a second leader

- **Found by:** a model testing spares with real processes. Release 0.8.0 has it after a manual change, but its runbook denied the former voter on every node.
- **Symptom:** After spares had replaced two voters, the original three ran again: one with its stale disk, one empty, and one rolled back without a witness.
  They elected a leader under the same store ID, beside the real one. 1,376 acknowledged writes were lost.
- **Cause:** The argument for changes needs a good disk in every majority that committed one. The empty and the rolled-back disk were such a majority.
  The model's runs with changes had only one bad disk.
- **Fix:** A quorum with a bare undamaged majority, not all of it recovered, also awaits the learners, as two voters do. A promoted one reports the newer membership.
- **Cost:** After a power loss that also destroys one of three disks, a dead spare or learner blocks the automatic recovery. `force-recover` overrides that.
- **Limit:** [A successor that no disk of the quorum lists](../inherent-limits.md#an-undetected-rollback-beside-a-lost-disk).
- **Tests:** `TestModelNeedsSpareBesideTwoBadDisks`, `TestFormerVotersWithTwoBadDisksAwaitTheirSpare`, `TestFormerVotersElectNoSecondLeaderInPartition`, `TestForcedRecoveryOverridesAwaitedSpare`.
  12,500 random schedules of the model with changes, 892,360 exhaustive states with a spare, and 1,500 simulated schedules pass.
  The model's liveness no longer requires service without a demoted voter while a damaged disk and a missing witness coincide.
