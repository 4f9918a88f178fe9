# A scheduler's saved roster excludes a new store of one voter

- **Found by:** a model as tester. Release 0.9.0 does not have it.
- **Symptom.** A store of one voter gains a learner, loses its disks, and is bootstrapped again with the original file. A scheduler with that file then fails each `job start` with status 75, and is told to use the file that it has.
- **Cause.** `Client.expectsSeveralVoters` counts the members of the lost store's roster, learners included. `receiveUnconditionalReply` does not follow the new store's stamp, so that roster stays.
  No lost disk is needed: the learner of a store that was bootstrapped with one voter had the same effect.
- **Fix.** Only the cluster file's voters count.
- **Cost.** A client whose file lists one voter accepts a stray bootstrap of that voter which the live voters cannot reach, as in release 0.9.0.
- **Test:** the scenario of this name.
