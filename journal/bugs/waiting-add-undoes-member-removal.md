# A waiting `member add` added its member again after each removal

- **Found by:** a model testing the operator's tools.
- **Symptom:** `member add` and `member remove` undid each other five times a second, and the removal timed out.
- **Cause:** The command polls by repeating its request, and the leader adds any name that is absent.
- **Fix:** The leader reports the new member's Raft ID, which the next attempt passes back. An ID is never reused, so one that was assigned and is gone proves a removal. `member replace` does the same. Both need feature level 8.
- **Tests:** `TestWaitingMemberChangeEndsWithRemovalOfItsMember`.
