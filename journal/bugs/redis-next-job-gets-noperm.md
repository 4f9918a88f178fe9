# A started job got the denial of an earlier dial

- **Found by:** a model testing the Redis gateway behind a slow link.
- **Symptom:** a connection that was opened after `job start` had returned got `NOPERM`.
- **Cause:** concurrent calls of the Go client share one dial. The gateway had dialed between the two jobs, and the new connection took that dial's denial.
- **Fix:** a call accepts a denial only from a dial that began after the call, and otherwise dials again. The gateway shares its first dial for a user too, and so repeats a denied check once.
  The C client shares no dials.
- **Test:** `TestRevocationIsFinalUnlessItsDialPrecedesTheCall`. The gateway's repetition has no test of its own.
