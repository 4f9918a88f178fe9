# A lease ID that a forced recovery had lost revoked a new lease

- **Found by:** a model testing [the fix for restores](used-session-lease-id-crosses-restore.md).
- **Symptom:** a program read a key of the recovered store, revoked the ID of a lost lease, and deleted another holder's keys.
- **Cause:** an ID is a version, and the store continued from the last version of the surviving log.
- **Fix:** the leader of such a store logs a start command with the store's ID and the time in microseconds, which becomes the version. The state records the last
  started ID, so each leader knows whether the command is due, and a repeated one has no effect. No member serves before it, so the store's versions have no gap.
  The entry that raises the level to 5 starts the running store without a jump.
- **Cost:** the store serves about one tick and one commit later. Its versions take 8 bytes as varints. It relies on the leader's clock, and needs a log that had reached level 5.
  The log has a new command, and the header of checkpoint format 6 a new field.
- **Tests:** `TestForcedRecoveryReusesNoVersion`, `TestStoreStartsOnce`.

## Rejected

- A fixed jump, such as 2^40, needs no clock. But two recoveries from one old disk then share IDs, and the versions overtake the clock that a later restore uses.
- A first version in the lineage is lost to the replay after a second recovery, which has another lineage.

## A new bootstrap, which was [fixed later](lease-id-crosses-new-bootstrap.md)

The same command could start a bootstrapped store, by omitting the test of the generation. That was not built. Nothing tells a second bootstrap from a first,
because all disks are empty. So every store would start at 16 digits, and would break each program that accounts for all versions from 0, as the
history checker's rule `version-gap` does. With versions from 0, the old and the new lease have one ID, and the two requests are equal.
