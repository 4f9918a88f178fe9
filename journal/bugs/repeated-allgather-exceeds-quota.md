# A repeated allgather needed quota for two values

- **Found by:** a model testing release 0.10.0. The Go client had it too.
- **Symptom:** an allgather of 100 kB timed out during its commit. Its repetition got `QuotaExceededError`, although all values of the round fitted the quota. A signal handler's nested call failed alike.
- **Cause:** a value's key has the call's ticket. If the commit was too large to be merged, the session kept no ticket until it had read the round, so the next call put a second key.
- **Fix:** the session's record of the round keeps a ticket whose value may be stored and that no arrival has used. The next call takes it instead of a random one, and overwrites the key. It remains a first call: a resumption could get the outcome of a round in which the rank never arrived.
- **Test:** the scenario of this name, and `TestAllgatherRepeatedBeforeArrivalPutsTheSameKey`.
- **Cost:** such a record counts as an unresolved round until the call is repeated. The ticket is not part of a saved session, which needs `PrepareBarrier`, as the command line uses.
