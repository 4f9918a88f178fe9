# `force-recover` ignores the successor of a learner that has since become a voter

- **Found by:** a model as tester.
- **Symptom:** `member replace kv4 kv5=ADDRESS` of the learner kv4 times out. `member add kv4 --spare` follows, and the leader promotes kv4. When kv5 starts, it takes that vote.
  `member force-recover` then exits with 0 while kv5 and another voter serve behind a partition, and their confirmed writes are lost.
- **Cause:** the file lists kv5 with the role that kv4 had at the first command. `raiseLearnerRole` raises only the member that a command names, and the leader lets the predecessor of a pending replacement change its role.
  A forced recovery ignores the file's plain learners.
- **Fix:** [every silent member counts](../replacements.md#forced-recoveries), unless the most recent log matches the file. `member add` also raises the role of a pending successor.
- **Cost:** after a change that the log or the file lacks, an absent learner can require an empty member at its address.
- **Test:** `TestForceRecoverRefusesBesideSilentMajority`, `TestRaisingLearnerRaisesItsSuccessorInClusterFile`, and the scenario `force-recover-ignores-learner-successor`.
