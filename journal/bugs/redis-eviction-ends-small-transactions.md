# An eviction ends small Redis transactions before another user's large one

- **Found by:** a model as tester of [the order by user](one-user-evicts-redis-transaction.md).
- **Symptom.** Two users each pause in a transaction of over 1 MiB, and a command waits for 2 s. All 20 idle transactions of 10 bytes that the larger user also has get `TRYAGAIN` at `EXEC`. Release 0.9.0 keeps them.
- **Cause.** `evictStalledAccounts` ordered the connections by their user's total before any eviction.
- **Fix.** Each eviction takes the largest connection of the user who then has most.
- **Cost.** A second sort, four times a second while commands wait.
- **Test.** `TestEvictionTakesAnotherUsersLargeAccountBeforeSmallOnes`.
