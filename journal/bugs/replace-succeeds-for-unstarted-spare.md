# A replacement reports success for a machine that has never run

- **Found by:** a model as tester.
- **Symptom.** The store has a spare, and kv1 is removed while `member replace kv1 kv4` awaits kv4. The command then exits with 0 and prints `kv4 has already replaced kv1`, although kv4 has never run.
- **Cause.** `promoteThirdVoter` makes the successor a spare and clears its `PredecessorID`, as does `Set.RemoveMember` if kv1 has become a spare. `replaceMember` takes that state as complete, and does not check that the successor has caught up.
- **Test:** the scenario of this name.
- **Fix.** A replacement whose successor has no vote is complete only while that has caught up, like the addition of a spare or a learner. `TestSuccessorBecomesSpareIfSpareHasTakenTheVote` fails without it.
- **Cost.** A repetition waits while such a successor is down. `member remove OLD --deny` denies the old member meanwhile.
