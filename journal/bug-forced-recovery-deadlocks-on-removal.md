# A forced recovery deadlocked if the log ended with a founder's removal

- **Found by:** a model testing `force-recover`. Release 0.7.0 has it too.
- **Symptom:** Three voters lost power during `member remove kv2`, and kv1 and kv2 were force-recovered. The store stayed down after kv3 returned, and refused further commands.
- **Cause:** A member does not append its own removal if that leaves two voters, so kv2 never reached its floor and stayed damaged.
  Its heartbeat responses kept kv1 the leader, and kv3 needed two undamaged voters to recover.
- **Fix:** A recovering member that drops its removal from the append of a current leader lowers its floor to the preceding entry.
  The floor must cover the entries that were committed with the member's acknowledgment. That leader's log has them all, and the member has acknowledged nothing from the removal on.
  kv3 then joins without another command, and commits the removal with kv1.
- **Cost:** None. As before, the store needs both remaining voters, so the command times out while kv3 is down.
- **Rejected on review:** Letting a founder append its removal. It would then commit later entries with kv1 alone, and leave two voters of which one is not in the store.
- **Test:** `TestForcedRecoveryCompletesPendingRemovalOfFounder`, with intact and empty disks. The model checker does not include the new step.

## With two voters

- **Symptom:** The log ended with the removal of its only holder, and the other disk was empty. The command timed out, and each repetition was refused with "the commit group has a leader".
- **Cause:** The empty founder became the sole voter before it had recovered. Such a member's recovery gets no ticks, so it kept the last tick's report of a leader.
- **Fix:** That change of the membership clears the report. The first command can still time out, and its repetition succeeds.
- **Test:** `TestForcedRecoveryCompletesPendingRemovalOfLogHolder`.
