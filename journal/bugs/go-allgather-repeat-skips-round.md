# A repeated Go allgather counted in the next round

- **Found by:** a model testing release 0.10.0. Release 0.9.0 has it too.
- **Symptom:** an `Allgather` was canceled while it read the values, and repeated before it had returned. The repetition joined the next round, so all ranks got values of two steps.
- **Cause:** the release deletes the session's record of the round, and `runGatherRound` restores it only after the read has failed.
- **Fix:** none yet.
- **Test:** the scenario `go-allgather-repeat-skips-round`.
