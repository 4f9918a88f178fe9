# A closed client left a contender under another client's lease

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** a lock call timed out in an outage, and its client was closed. The client that had granted the lease kept renewing the key, which then held the lock.
- **Cause:** the deletion ended with the client of the call, although another client kept the key alive.
- **Fix:** the lease's client completes the deletion. In Go it takes over when the other closes, and in C it owns the contender from the start. A longer wait in the close was tried first, and fails if the broker never returns.
- **Limits:** `unlock` in C and Python has no lease, so its deletion still ends with its own client, as in release 0.9.0.
- **Test:** `TestClientOfLeaseRemovesContenderOfClosedClient`, and the scenario of this name.
