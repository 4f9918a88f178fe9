# A closed client left a contender under another client's lease

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** a lock call timed out in an outage, and its client was closed. The client that had granted the lease kept renewing the key, which then held the lock.
- **Cause:** the close waits more than 1 s only if the closing client has resumed a lease.
- **Fix:** a lock under another client's lease counts as a resumption of that lease, in Go and C. The close then waits for the TTL, up to 30 s.
- **Test:** `TestCloseWaitsLongerUnderLeaseOfAnotherClient`, and the scenario `lease-of-another-client-keeps-contender`.
