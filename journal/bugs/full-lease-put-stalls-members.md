# Puts to a full lease stalled every member

- **Found by:** a model reading the lease table, and testing it with a lease of 65,536 keys.
- **Symptom:** each refused put took about 25 ms on every member, and again at each replay.
- **Cause:** while any keys of a deleted prefix awaited their sweep, each refusal scanned the whole lease for stale keys.
- **Fix:** a lease is scanned at most once for each prefix deletion, and only after as many detached keys were swept. No result changes.
  The same check counted each put of one key in a transaction as another key. From feature level 5 it counts the key once.
- **Cost:** a set of the keys that a transaction gives a lifetime.
- **Tests:** `TestRefusalsOfFullLeaseDoNotScanItAgain`, `TestRepeatedPutCountsOnceForItsLease`.
