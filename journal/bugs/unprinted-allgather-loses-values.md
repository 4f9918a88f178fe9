# An allgather that could not print its values lost them

- **Found by:** a model testing the retention of values. `allgather --session` printed to a full disk, and its repetition 16 s later got `ErrSnapshotExpired`.
- **Cause.** The client sent its receipt as soon as it had the values, although the session file kept the round.
- **Fix.** A Go call whose round was in the session's state before it began sends no receipt. That also covers a process that restores a saved state after a crash. The C client keeps the values itself.
- **Cost.** Such a round stays until the name's next round, a deletion of its prefix, or its eviction.
- **Test.** `TestOnlyAllgatherWithoutSavedRoundSendsReceipt` in client.
