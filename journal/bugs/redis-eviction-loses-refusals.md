# An eviction discarded the refusals of a failed pipeline

- **Found by:** a model testing the Redis gateway with ioredis.
- **Symptom:** an outage failed 30 pipelines of 5,000 `SET`s. Each client read the first failure, and then nothing for 4 s. The gateway closed some connections to free memory. Their clients resent the unanswered writes, which were applied without the failed one. Release 0.7.0 has it too.
- **Cause:** each queued refusal was a copy of about 95 bytes, and together they filled the pool. Held replies behind a queue could also be freed only by a close.
- **Fix:** a queued run of refusals aliases one immutable block, and costs 64 bytes for each 512. Once the failure may have been sent, a connection with a queue holds only its last lines, as it already did without memory. With the first change alone, the case still failed 3 of 3 times.
- **Cost:** a failed pipeline's queued replies are searched and copied once more. Other connections pay one atomic load for each write that the socket does not accept.
- **Test:** `TestQueuedRefusalsShareMemory`, which fails without either change.

## Open: `redis-eviction-loses-mixed-replies`

Refusals that alternate with other replies form no runs, so they still fill the pool, as large values behind a failure would.
Exempting failed pipelines from eviction was rejected without a trial: one client that does not read would block the large commands of all others.
