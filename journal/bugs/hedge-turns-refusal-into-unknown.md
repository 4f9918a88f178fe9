# A hedge turned a refused write into an unknown outcome

- **Found by:** a model testing outages of the members.
- **Symptom:** seconds after the majority was lost, a put on a recently busy leaf exited with 3 in place of 75.
- **Cause:** the broker replaced the first relay's refusal by an unknown outcome whenever it had sent a hedge, and dropped the hedge's own refusal.
- **Fix:** the refusal waits for the hedge, and is passed on if the hedge was refused too.
- **Cost:** the client's retry starts up to 0.5 s later. If the standby is silent for that long, the outcome is still unknown, because the standby holds the commit.
- **Tests:** `TestRefusalOfHedgedCommitAwaitsTheHedge`.
