# The program of `lease run` overlapped the next holder

- **Found by** a model testing `lease run`. With its broker killed, the program wrote its result 3 s after a second holder had the lock.
- **Cause.** SIGTERM came at the time at which the store may expire the lease, and SIGKILL 5 s later.
- **Fix.** The lease is granted for `--ttl` plus 7 s. Renewals and SIGTERM still follow `--ttl`, and SIGKILL comes 5 s after that deadline, however late SIGTERM was. Sending SIGTERM 5 s early instead would leave the default TTL under 2 s for an election, and nothing to a TTL of 5 s.
- **Cost and limits.** The keys of a dead node, or of a killed `lease run`, stay 7 s longer. `lease revoke` by another process still deletes them at once.
- **Test.** `TestLeaseRunEndsBeforeItsLease/broker_killed` in test/e2e.
