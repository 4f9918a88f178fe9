# Fences let a restricted user stall the state machine

- **Found by:** a model reading the code, and then timed in the state machine's tests on a busy machine.
- **Moves.** Each part is paced like a commit, but each also had the 128 keys that need no pacing. A merged commit of 500 moves took 250 ms, and 22 units of a broker's window instead of 500.
  A part with range work is now skipped, so its client sends it as a commit.
- **Lookups.** One user repeated a part 1M times in 1 s. Another user's commit of the same body then passed all those manifests, in 2.4 s.
  The newest manifest with the body now ends the lookup, with `ErrOutcomeUnknown` if it is another user's. Honest clients never share an ID.
- **Rejected:** Indexing by user. An attempt without a user must match every user's part.
- **Tests:** `TestPartsWithRangeWorkAreNotMerged`, `TestRetryOfAnotherUsersPartEndsAtFirstManifest`.
