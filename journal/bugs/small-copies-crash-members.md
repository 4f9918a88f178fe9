# Concurrent small copies crashed a majority of the members

- **Found by:** a model testing the limits on memory.
- **Symptom:** With 4,000 callers that each copied 120 KiB, followers with 2.25 GiB ran out of memory within 20 s.
- **Cause:** Each commit of 60 bytes was below the allowance's threshold, and only log bytes bounded a follower's batch.
- **Fix:** Builds and the followers' backlog end by [the cost of commands](../command-cost.md). From feature level 8, an entry's copies and a user's unapplied work are limited too.
- **Cost:** A user with over 0.5 s of unapplied costly commits gets `ErrOverloaded`, and retries.
- **Test:** `TestAmplification`, `TestFollowersAcknowledgeMovesOnlyAsTheyApplyThem`, `TestLeaderReportsItsBacklogInTheLog`, `TestBacklogRefusesOnlyCostlyCommitsOfItsUser`.
