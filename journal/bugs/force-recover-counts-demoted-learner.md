# A forced recovery counts a former voter that is now a plain learner

- **Found by:** a model as tester.
- **Symptom.** A spare takes the vote of kv1, and `member add kv1 --learner` makes that a plain learner. Two removals then leave three of five voters. With an old log, `force-recover` exits with 0 while two of them serve behind a partition, and their confirmed writes are lost.
- **Cause.** `recordLostVotes` skips the plain learners of the cluster file, so `computeMinVoterCount` counts the vote that the old log gives kv1.
- **Fix.** `computeMinVoterCount` counts no plain learner of the file. The enumeration has no such step.
- **Test:** the scenario of this name.
