# A scheduler's saved roster excludes a new store of one voter

- **Found by:** a model as tester. Release 0.9.0 does not have it.
- **Symptom.** A store of one voter gains a learner, loses its disks, and is bootstrapped again with the original file. A scheduler with that file then fails each `job start` with status 75, and is told to use the file that it has.
- **Cause.** `Client.expectsSeveralVoters` counts the members of the lost store's roster, learners included. `receiveUnconditionalReply` does not follow the new store's stamp, so that roster stays.
- **Test:** the scenario of this name.
