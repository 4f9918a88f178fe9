# Two processes voted under one Raft ID

- **Found by:** a model reading the code, which then reproduced it on real processes.
- **Symptom:** One of five members was replaced by editing its address, while the old machine still ran and one member kept the old cluster file. Under a partition, each process completed a majority, and two commits got one token.
- **Cause:** A recovery replaces the votes of a lost disk, and assumed that the disk was gone. The old machine's disk matched its witness, so it went on voting.
- **Fix:** `rejoin.RecoveryEpochs`. A recovery has its quorum persist the pair of Raft ID and epoch before the fence. Members send these pairs on each link before any Raft message, and persist them before any later term. So a process hears of its successor before it can vote in a term of that epoch. It then marks its disk as damaged and must recover, which needs answers from peers that dial it.
- **Rejected:** Comparing addresses, which misses a machine that takes over the old address. Making every member that missed a fence recover, which would multiply the elections after each reboot.
- **Cost:** One more sync on each member for each recovery, and one more frame on each new link. The manifest gets version 3. It applies only from feature level 5.
- **Not covered:** A copy of a running member's disk and witness, which never recovers, and two processes that reserve the same epoch at the same time. The model checker has one process for each member, and does not cover this rule.
- **Tests:** `TestReplacedMachineDoesNotVoteUnderSuccessorsRaftID`, `TestRecoveredMemberIsNotTakenForReplaced` and `TestNewestFormatIsRecordedByNextWriteAndKept`.
