# A TTL whose user release 0.3.0 did not record deletes a write

- **Found by:** models testing upgrades. It is what two fixes have left.
- **Symptom:** Under 0.3.0, one user sets a TTL, its prefix passes to a second user, and that one appends to the key. After the upgrade, the TTL still deletes the second user's appends.
- **Cause:** Feature level 2 records no user with a TTL, so the rise of the level infers one. A store that rose under 0.4.0 to 0.6.0 does not even mark its TTLs as inferred.
- **Test:** `test/scenarios/cases/old-ttl-of-unrecorded-user-deletes-write.py`.

## Attempts

| Rule | Result |
|---|---|
| [The user of the innermost grant](old-ttl-deletes-next-users-write.md) | Released. Wrong if the prefix changed users before the rise |
| [The key's last writer](old-ttl-of-earlier-user-deletes-write.md), from the deduplication records | Released. Wrong if that write was an add or an append |

## Why no exact fix is left

Replace the second user's first append by a put of the same bytes with the same deadline. The key, its version, its TTL, the policy and the
deduplication records are then the same, since a record has neither keys nor kinds of operations. The next append must remove the TTL in one history, and keep it in the other.
So any rule over the replicated state fails in one of them. These were rejected on review, and not built:

| Option | Why not |
|---|---|
| Refuse each add or append to a key with an old TTL | It loses nothing, but fails the expiring counters of every restricted job that runs through an upgrade |
| Remove each old TTL at such a write | Those counters would never expire |
| Do either only if another user has committed, or the policy has changed | Neither fact names a prefix, so both hold in any store with several jobs |
| Detect an add by the sums in its record | They do not name their keys, and an append has none |
| The leader searches its log for the put | The log reaches back only to the previous checkpoint, and a TTL lasts up to 49 days |
- **Fix:** [oldest-release.md](../oldest-release.md).
