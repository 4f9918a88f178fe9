# `force-recover` continued a directory from before a restore

- **Found by:** a model testing recovery and restores.
- **Symptom:** The voter with the old directory accepted the command. The voter with the current store discarded its log, and deleted the quarantine within a second.
- **Cause:** Nothing ordered a restored store and its source, and a store that was not known to be newer counted as older.
- **Fix:** `rejoin.Lineage` records the stores that a store replaced. A forced recovery requires that its log provably supersedes each running member's, also that of a voter that is out of service, and otherwise names the stores and their holders. A founder repeats the check before it discards its log, which then stays in `quarantine-N/`. The command also counts the voters of the cluster file, because an old disk may know fewer.
- **Cost:** Up to 32 IDs in the identity, in pings and in recovery messages. Stores in no known order, such as two restores of one backup, need an operator. A quarantine takes disk space until it is deleted.
- **Tests:** `TestForcedRecoveryDoesNotResumeStoreFromBeforeRestore`, `TestForcedRecoveryRespectsVoterThatIsOutOfService`, `TestForceRecoverCountsVotersOfClusterFile` and `TestModelNeedsLineage`.
