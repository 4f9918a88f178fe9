# A repeated allgather needed quota for two values

- **Found by:** a model testing release 0.10.0.
- **Symptom:** an allgather of 100 kB timed out during its commit. Its repetition got `QuotaExceededError`, although all values of the round fitted the quota. A signal handler's nested call fails alike.
- **Cause:** a value's key has the call's ticket. If the commit is too large to be merged, `contribute_value` keeps no ticket, so the next call puts a second key.
- **Fix:** none yet.
- **Test:** the scenario of this name.
