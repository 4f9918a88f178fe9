# A refused replacement stays in the cluster file, or in the store

- **Found by:** a model as tester, and by reading.
- **Symptom.** After the leader's refusal, the file lists the successor as a voter, so `force-recover` needs that machine. After a refusal for memory, the leader replaces the voter whenever the successor has enough.
- **Cause.** The command lists the role before its request, and the store records the replacement before the successor has run. Nothing undid either.
- **Fix.** The leader clears the record before it refuses for memory. After a refusal, the command that raised the role lists the successor as a learner, if the leader confirms that it has no vote and that the old member remains.
- **Tests.** `TestRefusedReplacementLeavesLearnerWithoutVote`, `TestReplacementThatIsRefusedForMemoryIsWithdrawn`.
- **Cost.** One more change of the membership. The successor of a voter that is already removed stays recorded, and so does one whose command was interrupted before the refusal.
