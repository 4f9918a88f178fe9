# A `barrier` command that was killed at a blocked output lost its round

- **Found by:** a model testing the command line with a full pipe. The rerun joined the next round.
- **Cause:** the round leaves the session file before the output, and the output could block without limit.
- **Fix:** the command waits until its output is writable before it removes the round.
- **Limit:** a kill in the moment between the file's rename and the exit still ends the round. The rename and the exit cannot be atomic,
  and the opposite order is worse: a script that has read the token would resume the old round, and pass its next barrier alone.
- **Test:** `TestBarrierKeepsRoundWhileOutputBlocks` in test/e2e.
