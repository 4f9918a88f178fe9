# Two old disks of five lost a commit that an intact disk held

- **Found by:** a model testing recoveries with real processes.
- **Symptom:** Two stale voters and two old copies resumed before the fifth voter had booted. That one exited when it returned.
- **Cause:** A quorum had one spare answer, however many of its disks were unverified.
- **Fix:** A quorum is a recovered majority and one more voter, or all voters. See [the rules](../recovery-evidence.md).
- **Cost:** After a power loss, all five voters must run, with an empty one in place of a dead one if need be.
- **Tests:** `TestTwoOldDisksOfFiveAwaitFifthVoter`, `TestSitePowerLossNeedsEveryVoter`, and the model with `twoRollbacks`.
