# A recovery that kept failing caused an election for each attempt

- **Found by:** a model testing disk faults.
- **Symptom:** A rebooted member with a full disk or witness deposed the leader every 1.2 s, so no lease expired.
- **Cause:** Each reopening of the data directory began a new recovery, with a new epoch and fence.
- **Fix:** The process remembers the term, vote, epoch and log position with which it closed the directory. If the reopened one holds all of them, the recovery keeps its epoch and floor.
- **Cost:** None. Each restart of the process still costs one election.
- **Tests:** `TestRecoveryThatFailsRepeatedlyCostsOneElection` and `TestRecoveryStartsAgainIfDiskIsRolledBackWhileClosed`.
