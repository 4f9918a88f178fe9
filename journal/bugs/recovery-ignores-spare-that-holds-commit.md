# A recovery awaited a spare, and discarded its commits

- **Found by:** a model testing recoveries with real processes.
- **Symptom:** One voter was stale, one empty and one an old copy. They resumed under the same store ID below a commit that the running spare had applied, and the spare exited.
- **Cause:** A learner's answer only showed that it knew of no promotion. With two old copies, the learners were not asked.
- **Fix:** Answers carry the last committed entry, and learners are polled until a recovered majority answers. An entry that no voter's log reaches raises the floor durably. A member that finds a conflict later halts the group. See [the rules](../recovery-evidence.md).
- **Tests:** `TestRecoveryRefusesToContinueBelowLearner`, `TestRecoveryResumesWhenCurrentDiskReturns`, `TestMemberWithLostCommitHaltsOtherHistory`, and the model with `learnerCommits`.
