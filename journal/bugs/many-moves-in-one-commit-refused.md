# Many one-key moves in one commit were refused

- **Found by:** a model testing queues.
- **Symptom:** A commit of 2,000 moves with limit 1 from one prefix failed with `ErrTooLarge`, for visiting more than 1,048,576 keys.
- **Cause:** Each move scanned again the keys that the earlier moves had taken, both stored keys and those put by the same commit.
- **Fix:** The write set records where each source's written keys end, and drops deleted keys from its index of puts. Both depend only on the commit and the logical state, not on batching.
- **Tests:** `TestManyMovesOfOneSourceVisitEachKeyOnce`.
