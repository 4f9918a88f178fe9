# A lease with keys in two jobs ended with the first job's grant

- **Found by:** a model testing grants and leases.
- **Symptom:** after `revoke` of one prefix, the renewal failed, and the key of the job that still ran was deleted.
- **Cause:** one revoked key refused the whole lease.
- **Fix:** from feature level 5, the next renewal or revocation moves each revoked key to a TTL of the lease's current deadline, and proceeds with the rest.
  A lease that has no key under a remaining grant is still refused, so that the holder of a lock learns of its loss.
- **Cost:** one pass over the lease's keys. The holder of a mixed lease is not told that the revoked keys expire, as after `job end`.
- **Test:** `TestLeaseOfTwoJobsOutlivesTheFirstGrant`.
