# One user's ended watches took all request memory

- **Found by:** a model testing isolation between users.
- **Symptom:** After 12,000 short watches and 2,600 idle connections of one user, every other user got `ErrOverloaded`.
- **Cause:** Feeds outlive their watchers, and counted in the total but in no share. So did connections.
- **Fix:** A feed counts against the share that opened it. A restricted user's feeds, awaited keys and connections all count against its next watch or key wait.
- **Cost:** A restricted user gets about 8,000 watches of different keys on a leaf, instead of 11,000.
- **Tests:** `TestEndedWatchesCountAgainstTheirUser`.
