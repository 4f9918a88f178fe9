# A delayed `job end` was repeated after a later `job start`

- **Found by:** a model testing jobs through a delaying proxy.
- **Symptom:** the leader refused a delayed `job end` as superseded. The command repeated it, and deleted the keys of the attempt that had started meanwhile.
- **Cause:** each attempt was ordered by its own connection, so a retry counted as a new command.
- **Fix:** a confirmed leader gives each job command the time of its first connection. From feature level 5 the state machine keeps the last 4,096 job commands, and fails a start
  or an end that would undo an overlapping one with a later time. That also holds across elections.
- **Cost:** a confirmation of the leader for each job command. `job end` of a wide prefix fails while jobs start under it. A delay before the first connection cannot be seen.
- **Tests:** `TestJobCommandDoesNotUndoALaterOne`, `TestJobEndFailsAfterALaterJobStartOfAnotherTerm`.
