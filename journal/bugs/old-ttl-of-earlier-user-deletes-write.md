# A TTL of a prefix's earlier user deleted a write after an upgrade

- **Found by:** a model testing feature levels.
- **Symptom:** Under 0.3.0, a user set a TTL, and its prefix passed to a second user. After the upgrade, the TTL deleted what the second user appended.
- **Cause:** Feature level 2 records neither the writer of a TTL nor the start of a grant. `inferWriter` [assumed the current user](old-ttl-deletes-next-users-write.md).
- **Wrong guess:** This entry first argued that no rule is sound, because the TTL's record is the same for both users. But the deduplication records of 0.3.0 have the user and version of the last 2 million commits.
- **Fix:** The rise from level 2 to level 6 gives a TTL to the restricted user who wrote its key last. Without a record, it trusts the grants only if the policy has not changed since that write.
  Otherwise the writer is unknown, and a restricted user's add or append is refused, since keeping the TTL may lose that write, and removing it may leave a key forever.
- **Rejected:** Refusing or removing every unrecorded TTL. Each counter of a job that runs through the upgrade would fail, or never expire.
- **Cost:** A job that appends to an expiring key that it had not written for 2 million commits before the rise, 52 s at peak, can be refused.
  The rise reads every deduplication record, and looks up every expiring key.
- **Test:** `TestTTLFromBeforeAnUpgradeBelongsToItsLastWriter`.

## Still open

A record does not tell a put from an append. So the result is wrong if another user appended under 0.3.0, and remains a guess if full access wrote last.
A store that left level 2 under 0.4.0 to 0.6.0 has TTLs that look recorded. Such a TTL lasts at most 49 days, and a put or a delete removes it.
See `test/scenarios/cases/old-ttl-of-unrecorded-user-deletes-write.py`.
