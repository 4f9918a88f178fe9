# A TTL of a prefix's earlier user deletes a write after an upgrade (open)

- **Found by:** a model testing feature levels.
- **Symptom:** Under 0.3.0, a user set a TTL, and its prefix passed to a second user. After the upgrade, the TTL deleted what the second user appended.
- **Cause:** Feature level 2 records neither the writer of a TTL nor the start of a grant. `inferWriter` [assumes the current user](bug-old-ttl-deletes-next-users-write.md).
- **Why no rule is sound:** An append must keep a TTL of the second user, and remove one of the first. The stored record is the same for both. After 0.4.0 or 0.5.0, it also equals the record of a TTL that root set.
- **Rejected:** Removing every unrecorded TTL at a restricted user's write. Each counter or log of a job that runs through the upgrade would never expire, though no grant changed.
  Refusing such writes would fail the same jobs.
- **Extent:** Only TTLs that were set at level 2, and these last at most 49 days. A put or a delete removes them.
- **Test:** `test/known-issues/cases/old-ttl-of-earlier-user-deletes-write.py`.
