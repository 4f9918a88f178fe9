# A TTL from release 0.3.0 deleted the next user's write

- **Found by:** a model testing upgrades.
- **Symptom:** A user set a TTL under 0.3.0, and lost its grant after the upgrade. The TTL deleted what the next user appended.
- **Cause:** Feature level 2 records no writer, and later levels read that as full access.
- **Fix:** The rise to level 5 gives each TTL to the user of its key's innermost read-write grant. Without one, the writer is unknown, and a restricted user's write removes the TTL.
  Removing every old TTL at its next write was rejected, because running counters would never expire.
- **Cost:** The rise copies the table of expiring keys once, in linear time, unless the store never had a policy. An old TTL of root within a grant is removed by a write after that grant's end.
- **Not covered:** The true writer is lost. So the guess can be wrong if several users share the prefix, or if it changed users before the rise. A store that has already left level 2 is not repaired.
- **Test:** `TestLifetimeFromBeforeAnUpgradeDeletesNoWriteOfTheNextUser`.
