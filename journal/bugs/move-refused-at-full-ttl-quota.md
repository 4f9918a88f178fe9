# In a full quota of leases and TTLs, no job could be claimed

- **Found by:** a model testing queues at their limits.
- **Symptom:** A move of one key with a TTL got `ErrQuotaExceeded`, so workers could not drain the queue that filled the quota.
- **Cause:** The destination's lifetime was charged, without credit for the source's.
- **Fix:** From feature level 8, a commit that fails that check is checked again by its net effect on the table, on each grant and on each lease. A prefix deletion still gives no credit.
- **Test:** `TestFullLeaseQuotaCountsTheResultOfACommit`.
