# A session of a restored store revoked a new lease by an old ID

- **Found by:** a model testing the clients' fixes.
- **Symptom:** a program read a key, revoked the ID of a lease from before the restore, and deleted another holder's keys.
- **Cause:** an ID is a version, and the restored store continued from the backup's version, so it granted the lost IDs again.
- **Fix:** a restored store starts at the time of the restore in microseconds. No store averages a version a microsecond, so this exceeds every version of the replaced store and of earlier restores, and stays below 2^53. Each store's versions remain gap-free, fencing tokens keep their order, and released clients are protected too.
- **Cost:** the first token's version is no longer the backup's, and a version takes 8 bytes as a varint. It relies on the administrator's clock.
- **Tests:** `TestBackupUnderLoadAndRestore`.

## Not fixed

A new bootstrap still reuses IDs, as a forced recovery did [until later](lease-id-crosses-forced-recovery.md), so the clients keep their refusal of an ID whose store is unknown.

- A tag of the store in an ID's high bits cannot cover the documented ID, which is the version of the command line's token. It would also
  break the fencing order, and IDs that pass to released clients.
- A forced recovery replays a shared log under the new store ID, so its jump must be a log command. That leaves a gap within one store,
  unless members serve nothing before it, and needs replicated state that tells each leader whether it is due.
- Members bootstrap independently, and must reach equal states, so they cannot read a clock.
